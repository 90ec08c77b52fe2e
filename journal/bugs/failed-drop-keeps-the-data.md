# After a failed read in a drop, a replica could keep the dropped table's data

- **Found by** an independent test of storage.
- **How it showed.** A follower's reads failed for a second during a drop. After a restart or another drop it counted as sound, and kept the pairs on its disk for good. They were never served. [An earlier fix](damage-at-an-edge.md) caused this; before it the replica broke.
- **Cause.** Such a drop counted as applied, and relied on a mark in memory to have the replica replaced. Nothing repeated it.
- **Fix** (`internal/node/recheck.go`). The fences already say durably which tables are dropped. After a start, a snapshot, a drop, a split or a merge, a replica looks for pairs in those spans and removes them, and tries again until it can.
  So a drop that fails for any other reason, such as a lack of descriptors, no longer breaks the replica either. That could have struck all three at once.
- **Rejected.** A stored list of failed drops. It is a second record of the same fact, and would not travel with a snapshot of the leftover pairs.
- **Test.** `TestADropThatMetAFailedReadIsFinishedLater` in `internal/node`: by itself, after another drop, and after a restart.
- **Cost.** One seek, in the background, for each run of dropped tables in a shard, after each of those events.
