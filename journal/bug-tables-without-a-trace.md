# Two kinds of table leave no trace for a rebuilt catalog (open)

**Found by** reading, during the fixes in bug-published-mark-lost.md and bug-empty-table-left-no-trace.md. Neither has been shown on real processes.
Both need a survivor that never heard of the table, and neither loses a client's write.

| The table | Cause | Not built, and why |
|---|---|---|
| A restored one, if every process dies just after its report. It is discarded, or is unavailable if only some of its shards had heard | The catalog reports it a moment before its nodes hear that it is published | Report it only once its leaders have stored that: a second step in every table's report, on the restore's critical path. Adopting unpublished copies lost writes: see bug-abandoned-load-adopted.md |
| An empty one that an earlier release made. It is gone | Its shard has no fence for it until a rename, a rebuild or `recover --shard` | Order fences in every shard at the upgrade: all shards would be unsettled at once, and those on full disks would stay so. It cannot help if the catalog is lost before the upgrade |

**Tests.** `TestATableThatIsReportedAsEveryProcessDiesComesBack` and `TestAnEmptyTableOfAnEarlierReleaseIsGivenATrace`, both expected to fail.
