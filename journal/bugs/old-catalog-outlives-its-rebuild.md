# The catalog from before a rebuild led again, and nodes deleted the tables made since

**Found by** an independent test of recovery.

**How it showed.** The other two coordinators' disks were intact at `recover --catalog`. After a later outage they started before the rebuilt one, and elected a leader. The nodes followed it,
and deleted all three replicas of a table that had been restored and written to meanwhile.

**Cause.** Only the survivor's disk recorded the rebuild. A node refused falling revisions only within one run, and a restored shard has no gen to show that it is newer than the orders.

**Fix.** A node stores the leap of the last catalog that it followed, and refuses orders with a lower one. It also tells the coordinator. A catalog that was never rebuilt then answers every request with what to do,
since it would deny tables that exist. One that was rebuilt earlier was at first left to leap past the node: see bug-old-catalog-outlives-second-rebuild.md.

**Cost.** One synced write on each node for each rebuild, and two optional numbers in a record of the log database.

The old catalog still answered until the first such node reached it: see bug-old-catalog-answers-without-nodes.md.

**Tests.** `TestANodeFollowsNoCatalogFromBeforeARebuild`, and `TestTheCatalogFromBeforeARebuildGivesNoOrders` on real processes.
