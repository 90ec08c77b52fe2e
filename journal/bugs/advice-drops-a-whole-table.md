# `status` advised dropping a table that the last disk had whole

- **Found by** an independent test of the fixes to `recover`.
- **How it showed.** The last disk of a shard was from before an empty table joined that shard. The advice was to drop all its tables, which would have destroyed the others' writes. Dropping only the empty one let `recover --shard` bring them back.
- **Cause.** The tables that a copy lacks were reduced to a yes or no.
- **Fix** (`internal/coordinator/health/copies.go`). The shard's note names the copy that lacks fewest, and the tables to drop.
- **Cost.** None.
- **Test.** `TestAdviceNamesOnlyTheTablesThatTheLastCopyLacks`.
