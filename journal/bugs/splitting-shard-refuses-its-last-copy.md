# A last copy that had missed a split counted as no copy while its shard was splitting again

**Found by** an independent test of recovery.

**How it showed.** The left half showed "no whole copy is left", and recovering the right half alone never ended.

**Cause.** A wider copy counted only for a shard at rest, and nothing withdrew the second split.

**Fix.** The copy counts. The survivor does not carry out the split, but reports its end, and the catalog withdraws the split as it fits the record to it.
Withdrawing it in the salvage command would be wrong: the survivor's log may hold both splits, and the newest half would then have no record.

**Tests.** `TestASplitIsWithdrawnFromASurvivorThatMissedAnEarlierOne`, `TestASurvivorThatMissedASplitReportsItsEndWhileAnotherIsOrdered`.
`TestALastCopyThatMissedASplitAndADrop` used to restart the cluster until no split was under way, and no longer does.

**Cost.** None.
