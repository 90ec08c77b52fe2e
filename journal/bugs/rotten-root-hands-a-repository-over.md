# A rotten root gave a repository with no history to any cluster

**Found by** an independent test of recovery points.

**How it showed.** An empty cluster's `backup --full` succeeded without `--take-over`. A copy and a prune then deleted the last sound point elsewhere.

**Cause.** So that `--full` would work beside damage, the search for the owner skipped unreadable roots.

**Fix.** A cluster owns such a repository only if it remembers adding that point. Any other needs `--take-over`.

**Test.** `TestARottenRootGivesARepositoryWithNoHistoryToNobody`.
