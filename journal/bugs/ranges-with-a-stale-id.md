# `Ranges` gave a dropped table's id while the catalog was silent

- **Found by** an independent test of clients. The fix in [bug-ranges-of-another-table.md](ranges-of-another-table.md) caused it.
- **How it showed.** Every scan of those ranges said "no such table", though the name had long meant a new table.
- **Cause.** After a second, the look-up fell back on the cached route. Its edges are only hints, but its id is binding.
- **Fix.** Without an answer from the catalog, the id comes from an empty scan at the first shard's leader.
- **Test.** `TestRangesHaveTheCurrentIDWhileTheCatalogIsDown` in `client`.
- **Cost.** While the catalog is down, `Ranges` needs the table's first shard.
