# One failed read during a drop erased other tables' writes

- **Found by** independent tests of storage and of other systems' bug reports.
- **How it showed.** With one bad block or one I/O error on a leader during `table drop`, the tables next to it answered `no such key` for acknowledged writes, for good. Nothing was logged.
- **Cause.** To cut a table, Pebble seeks to the keys on each side and never looks at the iterator's error, so a failed seek drops that side. The engine checked the edges beforehand, which cannot cover
  the file that the cut itself flushes, a compaction's output, or a second read. Releases, snapshots, rewrites and loads cut tables too.
- **Fix** (`internal/storage/engine/excise_guard.go`). Every read of a table passes through the engine, and so does every failed checksum. If one fails and the call stack shows that it is one of those seeks,
  the read is repeated for 3 s. If it still fails, or the block is corrupt, the process stops there, before the edit exists. After a start the table is whole, and the check beforehand finds lasting damage and refuses the cut.
- **Rejected.**

  | Way | Why not |
  |---|---|
  | Compare counts of failures afterwards, and mark the neighbours | The data is gone by then, and a crash just afterwards loses the mark |
  | Refuse the MANIFEST's write if any read failed meanwhile | Also fatal to Pebble, and it would stop a node for a compaction's or a client's read of some other rotten block |
  | Refuse that write, and reopen the database within the process | Pebble has changed its bookkeeping by then, and writers that wait for a flush would never return |
  | Recover from the panic | The ingest's place in Pebble's commit queue is never given up, so all later writes hang |

- **Still open.** The stop is a known issue, marked in the test below. Pebble v2.1.7 is the newest release, and has no step after the seek at which an error would cancel the edit.
  Dividing the file first without reading it, by [an empty `DB.Excise`](conversion-filled-disks.md), works only for attached files.
- **A failed sync must be fatal.** The kernel may have dropped the pages and marked them clean, so a second sync would succeed over a hole. Only reading the log again at a start finds out what it holds.
- **Test.** `TestAFailedReadInACutRemovesNothing` in `internal/storage/engine`: three faults in five kinds of cut, each followed by a kill. It also fails if Pebble renames the two functions.
- **Cost.** A lasting fault that first shows within that one seek stops the node, which must be started again. Reads that succeed pay nothing.
  What only Pebble could give: two checks of the iterator's error, after which the cut would simply fail.
