# A rename or drop that waited for full disks hung in silence

**Found by** an independent test.

**How it showed.** With two of a shard's three disks full, `table rename` and `table drop` waited without end and printed nothing.

**Cause.** A change said `not finished` only for a shard that is down. A shard on full disks has its nodes and serves reads, but cannot commit the change.

**Fix.** A change that has begun says `not finished`, and names the shard, once none of its shards has committed it for 45 s, whatever the reason. It still completes by itself.

**Rejected.** Counting such a shard as down would refuse the drops that free space. The 15 s that a shard may be down is less than a failover from a frozen disk takes.

**Cost.** A command that would have succeeded after a longer stall now exits with 1.

**Test.** `TestAChangeThatMakesNoProgressSaysSo` in `coordinator`.
