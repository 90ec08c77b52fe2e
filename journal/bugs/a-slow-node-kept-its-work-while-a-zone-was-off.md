# A slow node kept all its work while a zone was off

**Found by** an independent test of [placing each replica once](../restore/placing-once.md). It was never released.

**How it showed.** Nine nodes held 36 tables, and one zone was off. In a restore of 30 more, one node read the store at 250 kB/s. Five nodes idled from 5 s on, yet the tables opened after 45 to 53 s instead of 6.

**Cause.** A node takes work only within the balance bound that the job will end with, which counts absent nodes that still hold half a share. The plan had already given their part of the new tables to the others, so every present node was at that bound, and none took anything.

**Fix.** That bound is never so low that the present nodes could not take all the replicas of one of them, within the bound of the present nodes. The tables open after 5 s.
A stalled node's best target is now also chosen by that bound; by the wider one, it could be a node that takes no work. Another tester found that by reading, and no test shows it.

**Cost.** If the zone returns, the replicas that moved may move again for balance.

**Test.** `TestASlowNodesWorkMovesWhileAZoneIsOff`.
