# A shard stays unconfirmed beside a table that it merged across (open)

**Found by** reading, during the fix in bug-second-rebuild-deletes-late-tables.md. It has not been tried on real processes.

**How it shows.** After one rebuild, shards merge across a table whose nodes are away. The catalog is rebuilt again from a coordinator that missed the first rebuild, and that table's nodes start well before the merged shard's.
The merged shard never serves. No copy is deleted.

**Cause.** The table's shard is confirmed first, and a copy takes keys only from unconfirmed records.

**Not built.** The merged shard would have to split around the table before its record can have its bounds, but an unconfirmed shard takes no order.
Letting it displace the confirmed shard would take a table that is in use out of service and lose its name.

**Way out.** By reading: rebuild once more, and start every node together. The newest copy is then adopted first.

**Test.** `TestAMergedShardThatComesAfterTheTableItMergedAcrossIsConfirmed`, expected to fail.
