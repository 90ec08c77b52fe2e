# A restore just after a node was added could succeed with a shard doubled up

**Found by** an independent test on random shapes. The last release has it too.

**How it showed.** With six nodes in four zones, one just added, a small restore succeeded with one shard twice in a zone, although one replica a zone would meet 1.25.
The summary said so, and the shard moved apart about 10 s later.

**Cause.** The nodes of the other zones were at the bound, so the plan doubled up. `spreadZones` tried a move and a swap, and neither was possible.
It took two moves, the first of an unrelated shard to a node under the bound, and the balancer made that one only after the job.
Besides, a job that was within the bounds waited only 2 s for any move of a shard that was not its own.

**Fix.** `spreadZones` searches breadth first for a chain of moves that ends on a node with room; a move and a swap are the shortest such chains.
A job waits while such a move is possible or under way, unless the copy is stuck or goes to a node that the job found slow or absent.

**Cost.** A small restore that runs while many shards move apart, as after a zone's return, ends only when they have. Its tables open as early as before.

**Two leads that were no bugs.**

- Seed 671 of the random shapes tripped the simulation's zone check. A repair doubled a shard up while the only other node of the zone was at the bound, and
  a later move of the same batch took a replica off that node. The check looked only after the batch. It now counts what the node held at the time, and the test runs that seed too. No other of 1,500 failed.
- A job once succeeded with skews of 1.38 and 1.56, and its counts were not kept. The bound is also the mean rounded up: two leaders on a node are 1.38 times the mean of 13
  shards on 9 nodes, and 1.56 times that of 9 on 7. By reading, the summary's skews of replicas and leaders and the check of the bounds come from the same counts. Bytes have no bound.

**Tests.** `TestAJobJustAfterANodeWasAddedEndsWithNoShardNeedlesslyDoubledUp` and `TestAJobWaitsUntilOtherShardsHaveMovedApart` in `simulation`.
