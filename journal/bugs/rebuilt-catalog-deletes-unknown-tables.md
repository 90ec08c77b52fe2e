# A rebuilt catalog deleted the tables that it had never heard of

**Found by** reading the promises against the manual. The command warned of it, and the seeded test expected it.

**How it showed.** After `recover --catalog`, a table that was created or reported while the surviving coordinator was away was gone with its acknowledged writes, although all three copies were whole.

**Cause.** A copy that overlapped no record was declared unneeded, and a known shard got tombstones for every id without a table. Keeping such tables had been rejected because their names are lost,
and because a node could not tell a reported table from half a restore.

**Fix.** The table comes back as `recovered-ID`.

| Rule | Why |
|---|---|
| A rebuild records the unknown ids: those not yet given out, and those of tables that it loads again | Any other id without a table was dropped |
| Nodes mark on disk that a shard is unpublished, until they hear otherwise. A shard that every node has marked is let go | It is part of an unfinished restore, and has no client's writes |
| Each copy lists its tables among the unknown ids, from its fences and by one seek for each. A table at its edge counts even with no pair | The rest of it is in a neighbour, and confirming this shard would bury it |
| Keys of such a table with no copy in sight get a record that no node has | It is then unavailable, and never served in part |
| An id is known for good once it has a table, or its shard is confirmed | A node that returns with an old copy revives nothing |
| No shards merge across unknown ids while a node is away | That would bury what it holds |

The first version lost every table whose shard had never had an order, and only the test on real processes showed it: the coordinator had spared the nodes the news that a shard is published.

**Cost.** One more record to each replica of a restored shard, and one synced write there. Data folder format 3 has one more kind of key in its log database, and the catalog one more field.
A table that a running restore loads again is there twice until the operator drops one.

**Later bugs of the same kind.** bug-late-nodes-tables-lost.md, bug-empty-table-left-no-trace.md, bug-published-mark-lost.md and bug-abandoned-load-adopted.md.

**Tests.** `TestASurvivorThatMissedEveryKindOfChange`, `TestARestoreThatTheSurvivorNeverHeardOfComesBack`, `internal/coordinator/unknown_test.go`.
