# A snapshot of one half erased a broken replica's copy of the other

- **Found by** a review of the journal, and then shown with three nodes in one process.
- **How it showed.** A replica broke, and its shard split. Its replacement on the same node took a snapshot of the left half. The right half's pairs went too, although the catalog had not called them spare.
- **Cause.** A replica in a snapshot's way leaves a remnant of its other keys, unless it is broken: its pairs may not match its state, so no shard may go on from them. They can still be an operator's last copy.
- **Fix.** The node first saves such a replica in `unused`, as it does a copy that a recovery did not use.
- **Rejected.** Refusing the snapshot, which would keep the left half short of a copy until an operator had dealt with the right.
- **Cost.** A needless file, if the snapshot comes before the catalog has called the broken replica spare. That was first thought impossible while both halves serve. With old disks and constant splits on real processes, it happened in one of six one-minute runs of the fifth release, and in two of three longer runs after [installs were rewritten](../cluster/installs.md), which left this rule alone.
- **Test.** `TestABrokenReplicaThatMissedASplitIsSavedBeforeASnapshotOfOneHalfErasesIt`.
