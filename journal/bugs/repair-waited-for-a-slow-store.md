# The repair of an open table waited for a slow store

**Found by** an independent test of [loading lost replicas from the backup](../restore/placing-once.md). It was never released.

**How it showed.** One table of a job had opened with three copies, the store slowed to 1 MB/s, and a node died. After 41 s, 16 small shards were still on two copies while their peers idled, and a second failure stopped the table. Before that change they were repaired in 2 s.

**Cause.** A shortcut that was taken unless something forbade it. Repair loaded from the backup whenever the shard was as it had been sealed, and counted on the node to ask for a snapshot if the store was slow.
Nodes had [stopped deciding that](../restore/who-decides-to-share.md) in the same hour.

**Fix.** The shortcut needs proof that a peer would not be much faster: the new node's own disk or processor is its limit, or it has loaded as many bytes in the last three seconds. Otherwise the replica is copied. The case is repaired in 2 s again.

**Cost.** Nodes that are idle, or slow for their link, get snapshots. A store that slows down after a repair was ordered still delays that repair; that is in the known issues.

**Tried.** Only the first proof, with the test of whole processes changed to slow disks in place of a slow store. A simulated disk that was slow enough also delayed the logs, sound nodes were repaired away, and three runs of four failed. The test is unchanged instead.

**Test.** `TestAnOpenTablesRepairReadsTheBackupOnlyIfTheStoreIsNotTheLimit`.
