# After a rebuild, the copies on a node that started late counted as lost

**Found by** an independent test of repair, on real processes.

**How it showed.** Two nodes' disks had been replaced and refilled while the surviving coordinator was away. After `recover --catalog` the third node, which had missed a put, started first. With every node
live, `status` advised `recover --shard`, which went on from that old copy and lost the put.

**Cause.** The catalog learnt the members from the early node's copy, and bound each to the disk that it last knew on that node. When the node came with its real disk, the replica counted as gone with the old one.

**Fix.** A replica that was learnt from another's copy follows its node to a new disk. That is safe if the disk really is empty: no run may create such a replica, so the node reports it broken.

**Cost.** None.

**Test.** `TestAReplicaThatWasLearntFromAnotherCopyIsOnItsNodesNewDisk`.
