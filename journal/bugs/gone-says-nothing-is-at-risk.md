# `recover --gone` said that nothing was at risk, and gave up the only copy

- **Found by** an independent test of the operator's tools, in two forms.
- **How it showed.** A node was down, and both other copies of one of its shards had a rotten block. Or the catalog had been rebuilt, and the node held the last copy of a table that the survivor had missed. Either way the command said that going on without the node put nothing at risk, and its folder was refused afterwards.
- **Cause.** The risks were worked out from votes, in the shards that the catalog lists on the node. A damaged replica still votes, and a rebuilt catalog's list may be incomplete.
- **Fix** (`risksWithout` in `internal/coordinator/nodes.go`). It also names the shards whose other copies are all damaged, and says so if the node has not told a rebuilt catalog that it holds nothing older.
- **Cost.** Only the leading coordinator remembers what nodes have listed. Once a catalog has been rebuilt, the second risk is therefore named for every node that it has not heard from since it began to lead.
- **Tests.** `TestGivingUpTheLastWholeCopyIsARisk` and `TestGivingUpANodeThatARebuiltCatalogHasNotSearchedIsARisk`.
