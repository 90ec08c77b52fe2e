# The tables of a new restore were left out with no word

**Found by** independent tests of clients, and of backups and stores.

**How it showed.** A restore is accepted first, and writes its tables' names in batches afterwards. That takes a moment, or lasts for as long as a new leading
coordinator cannot read the backup. Meanwhile:

- `export` exited with 0 and 1 of 60,201 tables, and `tables` and `verify` gave no hint of the others;
- `backup --allow-partial` recorded nothing as missing;
- a wait for a wildcard rightly blocked, but ended with "Ready" when the job was cancelled.

**Cause.** Listings ignored the job's claim on its names, and a wait remembered only the ids of tables that it had seen.

**Fix.** A listing is whole or `UNAVAILABLE`, which the client waits out. That mends every reader of listings, plain gRPC clients included; a field that said
"incomplete" would have mended only those that look at it. Backups, partial or not, and `verify` ask `Catalog.CheckListed`. A wait remembers the jobs that
held it back, also from call to call in `TableSet.jobs`, and fails if one of them was cancelled or ended without its tables.

**Tests.** `TestAListingThatMayLackAJobsTablesIsUnavailable`, `TestAWaitFailsIfAJobIsCancelledBeforeItListsItsTables` and `TestABackupAndAVerifyWaitForTheNamesOfAnUnfinishedPlan`.

**Cost.** While a restore is stuck before its names are written, `tables`, `export`, `verify` and a partial backup work only for exact names, or for wildcards
outside its `--prefix`. Cancelling it frees them. The catalog knows only the job's prefix, so that cancel also fails a wait for a wildcard that none of its
tables would have matched. The protocols gain three fields.
