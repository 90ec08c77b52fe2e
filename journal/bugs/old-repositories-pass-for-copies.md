# Two old repositories of one cluster passed for copies

**Found by** an independent test of the first version of [histories](../restore/one-history.md).

**How it showed.** A restore of one table's repository, with another table's as its mirror, succeeded with only the other table.

**Cause.** Without a history, the cluster's id alone stood for a term.

**Fix.** The patterns count too. Two such repositories with the same cluster and patterns still pass, and hold the same tables.

**Test.** `TestOldRepositoriesOfOtherTablesAreNoCopies`.
