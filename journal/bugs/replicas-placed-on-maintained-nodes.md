# A node that had been called safe to stop was given new replicas

**Found by** an independent test of the operator's tools.

**How it showed.** Two nodes that shared no shard were announced, and the first was stopped. A drain of a third then moved a replica of the first one's shard to the second. Once that stopped too, the table was unavailable.

**Cause.** `node maintain` checked the shards only until it returned, and placement did not look at maintenance. It also overlooked replicas that were still loading or being copied.

**Fix.** A move goes to a node under maintenance only if the shard's other members are present and not under maintenance. A new shard gets one such node at most, so a restore's plan uses only one of them and exempts the rest.
`node maintain` also waits while any shard's record has the node beside another that is under maintenance.

Giving such nodes nothing at all was rejected: a cluster of three could then create no table, and a restore could not end balanced, until the operator ended the maintenance.

**Test.** `TestNoShardIsPlacedOnTwoNodesUnderMaintenance`.

**Cost.** A repair, drain or merge whose only possible target is under maintenance can wait until that ends. A restore or a new shard needs two nodes that are not under maintenance.
