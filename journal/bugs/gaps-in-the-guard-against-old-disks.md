# Borrowed records, and a rename that spanned the upgrade, lacked the guard against old disks

**Found by** reading, after [that guard](old-disks-around-an-upgrade.md) was built.

**How it showed.** In the node's tests, three nodes whose disks lacked a split of the fourth release restarted in turn while the catalog was down, and then took a write to keys that they had split off.
Such a node also believed a client's name from before the upgrade. The rename was shown only in the catalog's records: a shard that had done its part had no `done_gen`. Neither was run on real processes.

**Cause.** Two parts of the guard came with the catalog's orders, and not in the shards' records, which are all that was lent.
And a table's old name is given out until its last shard is fenced, so one from after the old checkpoint could rest on a fence from before it.

**Fix.** A loan carries both parts. On reading an old checkpoint, the shards that have done their part of an unfinished rename or swap get a `done_gen`: the lowest gen among the table's shards.

| Rejected on paper | Why |
|---|---|
| Give out no name during such a rename | A leader of the fourth release may already have |
| Doubt all names from before the rename's end | A node that started earlier keeps its names |
| Take each shard's own gen | A shard that has yet to commit a later order would count as old, and then commits none |

**Cost.** After an upgrade, a node with borrowed records refuses a name from before it until the catalog is back, as any restarted node does.

**Not covered, by reading.** A lender of the fourth release passes on neither part. A shard that was in the middle of another fence at that checkpoint is guarded only once that is done, and one in mid-move only if another shard of the table has an earlier gen.

**Tests.** `TestNodesWithBorrowedRecordsNoticeASplitThatTheirDisksMissed`, `TestANodeWithBorrowedRecordsDoubtsANameFromBeforeTheUpgrade`, `TestAShardThatHasDoneItsPartOfAnOldRenameIsGuarded`.
