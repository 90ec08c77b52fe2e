# `node maintain` counted on a disk that had frozen seconds before

- **Found by** an earlier fix, which left the gap, and then shown on real processes.
- **How it showed.** Two seconds after one node's disk froze, another node was called safe to stop. Without it the table took no writes.
- **Cause.** The verdict rested on the nodes' regular test writes, which come every 5 s.
- **Fix.** Before it calls a node safe to stop, the leader has every other node make a test write, and judges again without those that do not answer.
- **Cost.** One sync on each node for each maintenance, and a wait of 5 s if one does not answer. Nodes of the fourth release are not tested.
- **Test.** `TestMaintenanceDoesNotCountOnADiskThatHasJustFrozen`.
