# A recovery was forgotten in the fourth release's checkpoint, and a later copy was deleted

- **Found by** an independent test of storage.
- **How it showed.** `recover --shard` ran while two coordinators had the old release. They wrote a checkpoint and were upgraded. A node then returned with the only copy of an acknowledged write, and deleted it unsaved.
- **Cause.** Only the new release notes a recovery, as it applies the command. An old checkpoint has neither the command nor the note.
- **Fix.** A recovery replaces all members but one, and records show which members joined later. On reading an old checkpoint, each shard with two such members counts as recovered at its present gen.
- **Rejected.** Counting every shard as recovered: a restored shard's replicas are below its gen, so any node that was replaced while away would write out all that it held.
- **Cost.** A copy that left such a shard before the checkpoint, and is still on a disk, is saved and listed as `data_kept` even if two ordinary moves were the cause.
- **A gap in the first fix.** A second independent test split the shard before the checkpoint, and the copy was deleted again. The right half of any split now counts too, at the same cost.
- **Still open, by reading.** If the old release merged the recovered shard into its left neighbour before that checkpoint, the record of those keys may show no such members. Nothing else in the checkpoint tells of the recovery.
- **Test.** `TestAShardThatTheFourthReleaseMayHaveRecoveredCountsAsRecovered`, and the marked `TestAMergeInTheFourthReleaseHidesNoRecovery`.
