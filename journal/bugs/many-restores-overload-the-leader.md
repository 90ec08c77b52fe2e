# Hundreds of unfinished restores overloaded the leading coordinator

- **Found by** an independent test of many restores at once. The fourth release has it too.
- **How it showed.** Of 400 restores of one 50 kB table each, none had ended after 280 s. Gets of open tables failed after 15 s with "the shard is being merged". `status` called sound nodes slow, and said that queued jobs needed an operator.
- **Cause.** Asking whether one job was queued sorted all unfinished jobs. Each node's report asked that for every job, under the leader's lock, so frozen shards waited behind the reports.
- **Fix.** The catalog keeps its unfinished restores in order, and lists those that load once for each log entry. These also cost jobs times jobs, or jobs times their shards, and no longer do: finding the orders that have ended, the jobs that own a shard, and the unplanned jobs between two shards.
- **`status`.** A merge that runs out of time is not held against a node if the leader's lag and the node's queued reports took half of that time. A job that only waits its turn is not a problem; whatever holds up the jobs ahead of it is.
- **Cost.** One pass over the unfinished jobs for each log entry.
- **Tests.** `TestTheLeadersWorkGrowsNoFasterThanTheUnfinishedJobs`, `TestANodeIsNotBlamedForAMergeThatWaitedForTheCoordinator`, `TestAJobThatWaitsItsTurnNeedsNoOperator` and `TestOwnersFindsTheJobsThatOwnEachShard`.
