# A new leader forgot that an absent node kept the only copy of a write

**Found by** an independent test of disks.

**How it showed.** A node was down with such a write in its folder `unused`. After a change of leader, `status` no longer listed it, and `recover --gone` said that nothing was at risk. `node remove` never mentioned it.

**Cause.** Only the leader's memory held what nodes keep, and never having heard counted as keeping nothing.

**Fix.** The leader records it in the node's record, for as long as the node has that disk. `node drain` and `node remove` warn of it too.

**Rejected.** Warning of every node that the leader has not heard from: that would name no folder, and `status` could not list it.

**Cost.** One change to the catalog when a node's list changes. That needs cluster version 5, so before `upgrade finish` a new leader still learns it only from the node.

**Tests.** `TestANewLeaderKnowsWhatAnAbsentNodeKeeps`, `TestALaterCopyThatARecoveryMissedIsLeftToTheOperator`.
