# Puts stalled a node whose volume had shrunk

**Found by** `TestEveryShardHasALeaderBesideALateReplicaAFullDiskAndADeadNode`, in about one run of 30.

**How it showed.** A disk of 200 MB freed its reserve, took puts again, and filled. A flush then failed for good, the node's writes stalled, and with another node down two shards had no leader. Nothing was lost.

**First guess, which was wrong.** The reserve seemed to be at fault. But on a disk that keeps its size it is at most 2%, and is freed below 2%, so the disk still counts as full afterwards.

**Cause.** The node had started on 64 GB, and the volume shrank under it. That happens when a quota is lowered, or other volumes in a pool grow. A database's memtable is limited to a 200th of the volume, so that it can be flushed in the 5% that puts leave free.
But that limit is fixed when the database opens. Here the two memtables could still take 32 MB each.

**Proof.** Puts to a follower of 100 MB, with 8 to 30 MB free, until they are refused:

| The volume | Runs of 12 in which a write found no room |
|---|---|
| Shrank while the node ran | 9 |
| Shrank, and then the node restarted | 0 |
| Shrank while the node ran, with the fix | 0 |

**Fix** (`storage/engine/memtables.go`). Once a volume has shrunk, a write-ahead log that passes the memtable's share of the present size has that memtable flushed.

**Rejected.** Opening the engine again would cover all that depends on the size, but without witnesses a restarted node waits for every member. Counting memtables as used space would refuse puts for good, as nothing flushes an idle one.

**Cost.** None on a volume that keeps its size, or stays over 6.4 GB. The pace of deletes still follows the size at the start. So does the reuse of write-ahead logs, which keeps up to 5% of such a volume until a restart.

**Tests.** `TestMemTablesKeepToTheirShareOfAVolumeThatHasShrunk` and `TestPutsDoNotTakeTheLastByteOfADiskThatHasShrunk`.
