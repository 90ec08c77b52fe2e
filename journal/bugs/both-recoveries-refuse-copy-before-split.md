# After a catalog rebuild, a last copy that had missed a split counted as no copy

**Found by** an independent test of recovery.

**How it showed.** Both halves showed "no whole copy is left", and `status` advised dropping a table that one node had whole.

**Cause.** For an unconfirmed record, a node offered neither a wider copy nor the parent that held an absent half's keys. Nor could a copy older than its record confirm it.

**Fix.** Nodes offer both. A survivor that reaches past its record confirms it under the record's bounds, and is then fitted as in bug-survivor-missed-a-split.md.

**Test.** `TestARebuiltCatalogFitsASurvivorThatMissedASplit` covers the catalog's part. The node's part was checked with real processes, by a script that is not kept.

**Cost.** None. Still refused after a catalog rebuild: a last copy that has missed a merge.
