# An export from disk printed a failed table as whole and empty

**Found by** an independent test of the operator's tools.

**How it showed.** One table of a shared shard failed to restore. With `--names` and no keeper's folder, the export printed it as an empty table and exited with 0.

**Cause.** The shard opens without the table, but its span still covers the table's keys. Only a copy of the catalog corrected that.

**Fix.** A table is whole only if a chosen copy has its fence or a pair, and no majority of any of its shards is marked as part of an unfinished restore. Fences alone would not do,
since earlier releases did not store one for every table. Their empty tables are whole if the catalog or the names' file shows that they had opened.
A table that the catalog shows as staged is partial. It is not left out, because that copy of the catalog may be older than the swap.

**Cost.** In an earlier release's folders, an empty table whose name is given without `"state":"ready"` needs `--allow-partial`.

**Tests.** `TestATableWhoseRestoreFailedIsNotExportedFromDiskAsWhole` and `TestASpanThatCoversATableDoesNotMakeItWhole`.
