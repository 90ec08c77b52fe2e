# A restore that maintenance kept uneven blamed the disks

**Found by** an independent test of the fixes for the third release, two of which caused it together. No release has it.

**How it showed.** With two of four nodes under maintenance, a restore paused and asked for disk space, on nearly empty disks. With `--emergency` it ended past the bound "for lack of disk space".

**Cause.** No shard may be on both nodes, so the other two hold every shard. Any breach among healthy shards was taken for a lack of room.

**Fix.** If a node has room for a shard and only maintenance bars it, the job names that node and `node maintain --end`. `--emergency` does not excuse this.

**Test.** `TestAJobThatMaintenanceKeepsUnevenSaysSo` in `simulation`.

**Cost.** Such a job still ends only after the maintenance. Its tables serve meanwhile.
