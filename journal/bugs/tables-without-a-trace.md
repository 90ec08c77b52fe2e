# Two kinds of table left no trace for a rebuilt catalog

**Found by** reading, during the fixes in bug-published-mark-lost.md and bug-empty-table-left-no-trace.md. Both need a survivor that never heard of the table.

## A restored table, just after its report

**How it showed.** If every process died just after the report, a rebuilt catalog discarded the table. If only one piece's nodes had stopped just before it, the table could be written to and came back with a hole.

**Cause.** The catalog reported a table a moment before its nodes heard that it was published, and a copy that was never published is not adopted (bug-abandoned-load-adopted.md).

**Fix** (`coordinator/health/publishing.go`). The catalog's record is as it was, but the leader holds back every look-up and listing that would show the table as ready, and a job's final count, until two replicas of each of its shards have synced the news.
After 3 s the table counts as unavailable instead, so that one shard holds up no listing. A new leader waits in the same way for the shards of running jobs.

| Rejected on paper | Why |
|---|---|
| A second command between publishing the shards and opening the tables | Cancels, merges and rebuilds all rest on the two being one step |
| Mark the disks before the publishing | A load that is then given up would look published |
| List the table as `restoring` meanwhile | A new leader cannot tell whether its predecessor has reported it, and P2 forbids going back |

**Cost.** Five alternating restores of 2 GB onto six nodes took 3.4 to 4.4 s (median 3.8) with this fix and its neighbours, and 3.0 to 3.9 s (median 3.5) without. A table opens one round trip and one sync later. While a restore runs, a listing can wait as long. If all three nodes of a shard are away when the leader changes, its table cannot be looked up until one returns or the shard is lost.

That fix was incomplete, and bug-job-counts-a-table-not-yet-stored.md replaced it.

## An empty table of an earlier release

**Cause.** Its shard had no fence for it until a rename, a rebuild or `recover --shard`.

**Fix** (`coordinator/balance/traces.go`). After an upgrade the leader goes once through the shards, 16 at a time, and orders the fences. It waits at a shard that is not healthy, so it unsettles none that is already in trouble.

**Cost.** One order in each older shard, and an optional span in the catalog's header. It cannot help if the catalog is lost before that pass has reached the table.

**Tests.** `coordinator/report_test.go` and `TestAnEmptyTableOfAnEarlierReleaseIsGivenATrace`.
They replace two tests that expected the catalog to adopt an unpublished copy, and to order every fence as a leader began.
