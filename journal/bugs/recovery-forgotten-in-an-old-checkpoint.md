# A recovery was forgotten in the fourth release's checkpoint, and a later copy was deleted

- **Found by** an independent test of storage.
- **How it showed.** `recover --shard` ran while two coordinators had the old release. They wrote a checkpoint and were upgraded. A node then returned with the only copy of an acknowledged write, and deleted it unsaved.
- **Cause.** Only the new release notes a recovery, as it applies the command. An old checkpoint has neither the command nor the note.
- **Fix.** A recovery replaces all members but one, and records show which members joined later. On reading an old checkpoint, each shard with two such members counts as recovered at its present gen.
- **Rejected.** Counting every shard as recovered: a restored shard's replicas are below its gen, so any node that was replaced while away would write out all that it held.
- **Cost.** A copy that left such a shard before the checkpoint, and is still on a disk, is saved and listed as `data_kept` even if two ordinary moves were the cause.
- **A gap in the first fix.** A second independent test split the shard before the checkpoint, and the copy was deleted again. The right half of any split now counts too, at the same cost.
- **A second gap,** found by reading. If the old release merged the recovered shard into its left neighbour, the record shows no such members, and nothing else in the checkpoint tells.
  On real processes, a disk from before a merge by that release deleted its copy unsaved. That run had no recovery, which would have left the same record.
  The copy does: its keys now lie in a shard that begins before it. A node saves such a copy if it is older than the checkpoint, unless its tables were dropped or the node took part in the merge.
  That ends once the disk has had no copy to ask about, which its identity already records for each recovery. Without that end, any later merge of an idle shard would leave a file on a node that was away.
- **Its cost.** A node that left a shard, and was away from before its merge until after the upgrade, saves that small copy. A folder that was set aside before an old coordinator's last checkpoint is left to the operator.
- **The same mistake elsewhere.** Checkpoints of the first three releases were not treated so at all. They now are.
- **Not covered, by reading.** A copy from before a split, whose right half alone was recovered and then merged back, has the bounds of the present shard. It looks like any copy that repair has replaced, and the shard still has two of the disks that made the split.
- **Tests.** `TestAShardThatTheFourthReleaseMayHaveRecoveredCountsAsRecovered`, `TestAnyCheckpointOfAnEarlierReleaseMayHideARecovery`, `TestNodesAreToldWhichCopiesOfTablesHaveBeenMergedAway`, `TestACopyThatWasMergedAwayBeforeTheUpgradeIsSaved` and `TestACopyThatIsMergedAwayAfterTheUpgradeIsNotSaved`.
