# Repair deleted a copy that it could not replace

- **Found by** an independent test of storage.
- **How it showed.** Rot in one shard's block of a shared file got a neighbour's whole copy deleted. That neighbour had unnoticed rot on the other two nodes, so an acknowledged value ended up on no disk.
  And on a disk past 85%, repair deleted a slightly damaged replica and was then refused the room to copy it back.
- **Causes.** Damage was reported for the whole file's span. Where a replica can only be replaced on its own node, it is deleted first, and "has reported no damage" was taken for "is whole". Nothing asked whether the new copy would fit.
- **Fixes.**
  - After a file fails a check, each shard's own part is read again past the cache, and only those that fail are reported (`internal/storage/engine/reread.go`). A shard whose own read fails is still reported at once.
  - `verify` makes the same reading. It had passed rotten replicas from cached blocks.
  - A damaged replica has its shard verified, and reports which copies were whole (`internal/node/damage.go`). It is deleted in place only if the leader's is among them. The check also finds the others' rot.
  - A replacement on the same disk may fill it to 95%, and is ordered only if it fits. Otherwise the replica stays, and the shard is reported as having no room.
  - The new simulation showed that balancing gave leaderships back to damaged replicas, in an endless exchange with repair. It now offers them only to sound ones.
- **Rejected.** Keeping the old pairs until the new copy is staged: once the old replica has left its group, nothing could use them. Refilling a member under its own id would avoid the deletion, but Raft sends no snapshot to a member that is up to date.
- **Tests.** `TestRotCondemnsOnlyTheLeaseThatItLiesIn` in `internal/storage/engine`, `TestOnlyCopiesThatAreWholeOnDiskCountAsWhole` in `internal/node`, and `TestADamagedReplicaStaysUntilItCanBeReplaced` in `test/simulation`.
- **Cost.** `verify` reads each replica twice, and every repair begins with one. Reports have a new field, so a node of an earlier release gets no replacement in place until it is upgraded.
  Pebble's scan may read one block past a shard's end, so the shard next to a bad block can still be reported; it really cannot be copied from there.
  Rot that first strikes the leader between its check and the copy is not covered. The check is repeated while the replica waits.
