# A bad sector in the log database that was met at start-up stopped every start

- **Found by** an independent test of storage.
- **How it showed.** The node exited with an input/output error at each start, until an operator emptied its folder. Nothing was lost.
- **Cause.** Only the background check acted on a bad sector, and it runs after a successful start.
- **Fix** (`internal/storage/engine/open.go`, `internal/process/unreadable.go`). Opening reads all of the log database's tables. If it meets an input/output error four times while the disk takes writes, it fails with `ErrUnreadable`.
  The process then asks the leading coordinator whether every shard serves without it. If so it sets the disk aside, and otherwise it opens it again.
- **The same mistake elsewhere.** A bad sector in a coordinator's checkpoint stopped its starts too, and now takes the same way. The background check writes such a checkpoint again from memory.
- **Wrong guess.** The plan was to apply the background check's test, and set the disk aside at once. That test [was itself unsafe](read-outage-empties-disks.md).
- **Tests.** `TestAnUnreadableDiskStaysUntilItIsGivenUp` in `internal/storage/engine`, and `TestAnUnreadableDiskIsSetAsideIfTheOthersServe` in `internal/node`.
- **Cost.** Each start reads the log database once, which is usually some tens of megabytes.
- **A needless wait,** found by a review of the documented limits. At first the process stayed down while any shard was. Now a node waits only for shards that its disk could help (`View.MayNeedDisk`): as a member, as a member's witness,
  or with a kept copy of a lost shard, which an unreadable disk cannot rule out. That much is needed, since the read errors may pass. `TestAnUnreadableDiskWaitsOnlyForShardsThatItCouldHelp` checks it.
