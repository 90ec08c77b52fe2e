# A table opened with both copies in one zone

**Found by** an independent test of restores.

**How it showed.** A drain moved a sealed, hidden shard's copy beside the other, and the table was reported with its third replica empty.

**Cause.** The rule on zones was kept only for shards that were loading.

**Fix.** One predicate serves both. Such a shard is not published, and its late replica loads next.

**Cost.** The table waits for that copy.

**Tests.** `TestNoTableOpensWithBothCopiesInOneZone`.
