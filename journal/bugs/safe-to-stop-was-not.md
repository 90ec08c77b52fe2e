# `node maintain` called nodes safe to stop that were not

- **Found by** independent tests of the core and of repair.
- **How it showed.** After "safe to stop", stopping the node made a table unreadable, or its puts fail. It took one of these:
  1. Both other replicas were known to be damaged, or their certificates had expired, or one had a full disk.
  2. The node was the third stopped witness of a node that held nothing yet, and was then given shards.
  3. A drain afterwards took away a witness that the answer had counted on, and one under maintenance took its place.
- **Cause.** The command asked only whether the others ran and had caught up, looked only at nodes with shards, and was not consulted by a drain.
- **Fix.** A node is not safe while its shard would lose an ability with it: to read every key, to take new connections, or to commit puts. Empty nodes' witnesses count, and draining witnesses do not.
  A drain is refused if it would void the answer for a node under maintenance.
- **Rejected.** Counting every full, damaged or expired member as absent: with all three so, no node could be stopped to mend it. Keeping a drained node as a candidate witness during maintenance: one that had been stopped could be chosen again.
- **Not a bug.** A member that was paused a second or two earlier still counts. It could as well have been paused just after the answer.
- **Cost.** A drain can be refused until a maintenance ends, even where a spare witness would have been found.
- **Tests.** `TestMaintenanceWaitsWhileOnlyItsNodeCanDoSomething` in `test/simulation`, `TestTheWitnessesOfAnEmptyNodeCountToo` in `internal/coordinator/health`, and `TestADrainIsRefusedIfMaintenanceCountsOnItsWitness` in `test/e2e`.
