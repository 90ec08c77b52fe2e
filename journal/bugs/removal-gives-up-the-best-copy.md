# `node remove` gave up the copy from which a lost shard was to be recovered

**Found by** an independent test of disks.

**How it showed.** A drained node kept the latest copy of a lost shard. It was removed with no warning, and the recovery then undid an acknowledged write.

**Cause.** A removal waited only for replicas.

**Fix.** It is refused while the node is known to keep keys of a lost shard, and names the recovery. `recover --gone`, which asks first, still gives the node up. Other kept data gets a [warning](new-leader-forgets-kept-data.md), as does that of a node which has been away since before the leader began.

**Test.** `TestAFormerMemberHasLaterWritesThanTheLastOne`.
