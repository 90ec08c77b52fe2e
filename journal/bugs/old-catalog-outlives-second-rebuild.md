# The catalog from before a rebuild led again, if it had been rebuilt once itself

**Found by** an independent test of the fix in bug-old-catalog-outlives-its-rebuild.md.

**How it showed.** Two coordinators with their old disks started before the rebuilt one. They denied a table that existed and accepted writes to a namesake, which later moved to a `recovered-ID`.

**Cause.** A rebuilt catalog leaps past any node that is ahead of it, since two rebuilds from one saved copy can land in either order. The numbers alone could not tell it that it had been replaced.

**Fix.** The catalog keeps the identities of its rebuilds, and sends them with its orders. A node stores all but the last as earlier ones, along with any that it has itself moved on from.
It refuses a catalog whose last rebuild is among those, and that catalog then answers nobody. A rebuild's identity is now its time, as two from one copy could get the same roster gen.

| Rejected on paper | Why |
|---|---|
| Compare the rebuilds' times | A wrong clock would lock out the rebuild that the operator has just made |
| A catalog is replaced if a node that it has admitted gets ahead of it | A node that joined later could come first, and make it leap |

**Cost.** Eight bytes for each rebuild in the catalog, in each batch of orders and on each node.

**Still so.** A node that joined a catalog which had itself missed the old one's rebuild does not know that the old one was replaced.

**Tests.** `TestARebuiltCatalogTellsItsSuccessorFromARebuildThatItMissed`, `TestANodeRemembersWhichRebuildsWereFollowedByAnother`, and `TestTheCatalogFromBeforeARebuildGivesNoOrders` on real processes.
