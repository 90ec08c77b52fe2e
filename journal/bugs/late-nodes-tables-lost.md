# A rebuilt catalog deleted tables on nodes that started late

**Found by** a review of the fixes against the promises. The second way was found by reading while the first was fixed.

**How it showed.** A table lay only on nodes that had joined while the surviving coordinator was away. After `recover --catalog` they started late, and deleted all three copies.

**Cause.** The catalog cannot wait for a node that it has never heard of, and meanwhile it gave up the table's keys in two ways. Shards merged across them, so the copies seemed to be older than the merged shard.
Or it deleted a record that no known node had a copy of, as it does when that has no known table, and took every id in it for dropped.

**Fix.** Only a table's record or a confirmed shard makes an id known.

| Rule | Why |
|---|---|
| A shard that has merged across a late copy splits at its edges, and the part between is deleted. The copy is then adopted like any other | That part holds only tombstones for ids that the catalog never knew |
| Until then the copy is kept, no shard merges over it, and its node is given no replica of those keys | The snapshot would replace it. The same goes for a node that has yet to list its copies |
| An order to merge counts as done | The gap would otherwise get a record, and then be inside the merged shard too |
| A deleted record leaves its shard's id and its newest replica's. Only a copy with a newer member brings it back | Otherwise a copy that missed a drop would be adopted again at once |

| Rejected on paper | Why |
|---|---|
| Never merge across unknown ids | They stay unknown for ever, so small shards would too |
| Let nodes remember how many nodes have joined, and wait for that many | Every node that the survivor knows may have missed the news as well, and a node without a name cannot be given up |

**Cost.** Two splits when such a node starts, and one more field in the catalog.

A second rebuild undid this: see bug-second-rebuild-deletes-late-tables.md.

**Tests.** `TestATableOnNodesThatTheSurvivorNeverKnewOutlastsMerges` on real processes, and `internal/coordinator/late_copies_test.go`.
