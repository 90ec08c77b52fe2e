# Two waits of the second pass never ended

**Found by** earlier tests, and listed as known issues.

**How it showed.** Under a rate limit, `recover --shard` waited for a late replica that was being moved. `restore --replace` waited for a shard that had lost its only copy and its backup.

**Cause.** The limit is shared by bytes left, which left out leaving replicas. A replacement did not use the rule by which a drop passes over such a shard.

**Fix.** A leaving replica counts while its shard has no other data. Replacements and drops now share one rule for waivers. The first fix crashed the simulation's work stealing, which took any backlog to have a queue.

**Cost.** None.

**Tests.** `TestALeavingReplicaThatMustLoadGetsAShareOfTheRateLimit`, `TestATableThatHasLostItsOnlyCopyAndItsBackupCanBeReplaced`.
