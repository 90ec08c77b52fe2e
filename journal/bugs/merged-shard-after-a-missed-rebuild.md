# A shard stayed unconfirmed beside a table that it had merged across

**Found by** reading, during the fix in bug-second-rebuild-deletes-late-tables.md, and then shown on real processes.

**How it showed.** After one rebuild, shards merged across a table whose nodes were away. The catalog was rebuilt again from a coordinator that had missed the first rebuild, and that table's nodes started well before the merged shard's.
The merged shard never served. If the survivor had no record of it, its copies could be given up as unneeded.

**Cause.** The table's shard was confirmed first, and a copy takes keys only from unconfirmed records.

**Fix** (`coordinator/catalog/straddle.go`). Such a copy gets a record for its keys before the table, which lets it elect a leader. The record then orders it to split at the table's edges, from the right.
The split has the gen after the shard's own, and an id from just below the leap. So the pieces are like those of any split that the survivor missed: nodes keep and list them, the outer ones are adopted, and the middle one, which has only tombstones, is let go.

| Rejected on paper | Why |
|---|---|
| Let the merged shard displace the confirmed one | It would take a table that is in use out of service, and its nodes would delete their copies |
| Confirm a shard only after its left neighbour | One absent shard would hold up every table after it |
| Split at the confirmed shard's edges, and not its table's | If only some of the table's shards are confirmed, the merged shard would keep its tombstone and drop it |

**A wrong guess.** Another rebuild with every node present was thought to be a way out. By reading it is not: the confirmed shard has had an order by then, so it is the newer copy.

**Cost.** Two splits before the shard serves. Followers now list their unknown keys too.

**Tests.** `TestAMergedShardThatComesAfterTheTableItMergedAcrossIsConfirmed`, `TestAMergedShardKeepsNoKeyOfAConfirmedTable`, and `TestAMergedShardServesAfterTheTableThatItMergedAcross` on real processes.
