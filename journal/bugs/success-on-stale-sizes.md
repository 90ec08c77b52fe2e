# A restore succeeded on sizes that were no longer true

**Found by** an independent test of restores. CI had met the second half, and its test was loosened.

**How it showed.** After `--replace`, a job reported no small shard while 10 of 25 were. Shards of tiny files also counted at their planned size, though their rewrite had made them small.

**Cause.** A shard with no fresh measurement counts at the size in its record. A drop voided the measurement of shards that the job does not own, and nothing ever measured a rewritten one.

**Fix.** A leader says when a drop has outdated its sizes, and no job ends until those are measured. The loader measures a shard that it has rewritten, and the seal stores that. It replaces the planned size once no late replica needs that for its progress. A first try waited for every shard that was being measured. The simulation showed that endless splits would then hold a job for ever. The second began its wait only once the drop was applied, and an independent test saw 3 of 35 jobs end before that. An ordered drop counts too now.

**After a restart.** That count of drops was only in memory, so a leader that had restarted fell back on the size in the record, which is from before the drop. Now a reopened or refilled replica whose state has any tombstone says that its sizes are outdated, until it has measured them. Saying so of every reopened shard would have made a job wait for a whole node's measurements.

**Cost.** Jobs of tiny files end with merges that used to come later. Two fields wait for cluster version 5.

**Tests.** `TestADropOutdatesTheSizesAcrossARestart`, `TestNoReplacementEndsBeforeItsOldTablesAreDeleted`, `TestNoJobEndsWhileADropHasVoidedAShardsSize`, `TestAShardThatARewriteMadeSmallIsMergedBeforeSuccess`, `TestARewrittenShardReportsItsRealSize`. `TestSixtyFourThousandTables` again demands no small shard at success.
