# A rebuilt catalog lost the empty tables that it had never heard of

**Found by** a review of the fixes against the promises.

**How it showed.** A table that was created while the surviving coordinator was away, and had no pair, was gone after `recover --catalog`. So was a restored one that clients had emptied.

**Cause.** Nodes found unknown tables by their pairs. A create changed only the catalog.

**Fix.** A shard's fences now also say which tables exist: a fence of version zero refuses nothing. It splits, merges and travels in snapshots like any other, and a drop's tombstone replaces it.
A restored shard's group begins with the fences of its tables, which the seal puts in its record. A create orders one, and returns when it is committed.

| Rejected on paper | Why |
|---|---|
| A note on each node, beside its replica | It would have to follow splits, merges and snapshots by itself |
| An order in every restored shard | A commit and a sync of the data for each shard, at the end of a restore |
| Order the fence in the create's own command | The logs of earlier releases would replay with other gens |

**Cost.** A create takes one more commit in its shard and two in the catalog, like a rename. If that shard is down, the create says after 15 s that it has begun and is held up; it used to succeed, with a table that could not be used.
The stored form of fences already had room for version zero.

For the tables of earlier releases, see bug-tables-without-a-trace.md.

**Tests.** `TestAnEmptyTableThatTheSurvivorMissedComesBack`, and `TestASurvivorThatMissedEveryKindOfChange`, which no longer excuses empty tables.
