# Beside a full disk, a late replica waited for a snapshot from itself

**Found by** an independent test of the core, on real processes.

**How it showed.** During a restore's second pass one disk filled, so puts were committed by the other copy and the late replica. That copy's node crashed, and the job was cancelled. 40 s later, 9 of 30 gets of unwritten keys still failed, against P9.

**Cause.** Only the late replica had the log to be elected, and it cannot serve. The coordinator counted the full disk's old copy, so it told no replica to load the backup at once.

**Fix.** A copy on a full disk counts only while its shard has a leader. The late replica then loads, and all 30 gets succeed.
Refusing puts, as [beside a dataless member](offer-beside-a-dataless-member.md), was rejected: one full disk alone would then stop writes.

**Cost.** If all of a shard's present copies are on full disks, an election may make its late replica load early.

**Shards with no leader.** In the same runs, before and after, 3 of 20 shards showed no leader until the node returned. One simulated run in six showed the same. A new leader counts only once it has committed, which [a full replica could prevent](full-replica-cannot-always-go-on.md). Since that was fixed, 12 runs of 12 have every leader.

**Tests.** `TestACopyOnAFullDiskCountsOnlyWhileItsShardHasALeader`, `TestEveryShardHasALeaderBesideALateReplicaAFullDiskAndADeadNode`.

**Still open.** One later run in about 30 left two shards without a leader. The full node had freed its reserve, taken puts again, and then had no room to flush, so its writes stalled. We did not trace why. The test now treats a missing leader as a known bug only if that node's log says that the disk ran out, and fails otherwise.
