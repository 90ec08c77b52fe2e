# A rebuilt catalog that had missed a split or merge lost data

**Found by** an independent test of the operator's tools.

**How it showed.** After a missed split, the nodes deleted all three copies of the right half, while `tables` said ready and `status` that nothing was wrong.
After a missed merge, `status` advised dropping a whole table and restoring it. The drop never reached the group that held the keys, so the old pairs were served under the
new table's name, and later writes were lost at the next restart.

**Cause.** Nodes delete what no record names, and fences go where the records say. Both trusted records that were older than the shards.

**Fix.** The records [follow the shards](../cluster/survey-after-a-rebuild.md), so both tables are simply served, with all their writes. Each shard gets every implied fence when it is confirmed.

**Tests.** `TestASurvivorThatMissedEveryKindOfChange`, `TestKeysPastAMissedSplitWaitForTheirCopy`, `TestAFrozenShardIsNotThawedBeforeItsNeighbourHasALeader`.

**Cost.** That of the survey.
