# On four nodes, a second failure during a repair left a shard short of a copy

**Found by** reading, when `Abandon` was designed (balancer.md). It has been shown only in the coordinator's decisions, not on real processes.

**How it showed.** A replica moves from c to d, and d dies and is abandoned. Then a dies for good, before that order has settled. While both are dead there are two nodes, and nothing can be
done. But when d returned, the shard still stayed on two copies.

**Cause.** The order could never settle, as the group would not shrink to a and b with a dead. Until it settled, repair would delete neither c nor d, since either might have a vote.

**Fix.** The leader reports its voters together with the last order that the group has stored. Once that is the record's, no earlier promotion is on its way and no later one can name
a replica that is leaving or abandoned. So one of those that is not a voter never will be, and its node may take a new replica.

**Cost.** None.

**Test.** `TestRepairUsesTheNodeOfAReplicaThatItsGroupHasLetGo`.
