# A snapshot erased, unsaved, a copy whose shard the fourth release had recovered and merged

- **Found by** reading, and then reproduced on real processes three times of three.
- **How it showed.** The fourth release recovered a shard from an old image of a disk, merged it into its left neighbour, and wrote a checkpoint. The real disk was put back during the upgrade. The left shard's snapshot replaced both of its replicas, with the only copy of an acknowledged write.
- **Cause.** The node took a left replica with data for proof that its disk had taken part in the merge.
- **Fix.** [One migration](../cluster/one-migration.md) replaces that guess and the others. It also closes [the admission of another history's node](another-history-is-admitted.md): in the full stop it saves its copies, and later it is refused.
- **Tests.** `TestACopyFromBeforeTheMigrationIsSavedBeforeItGoes`, `TestNodesOfAHistoryThatTheFourthReleaseLeftSaveItsTableInTheMigration`, `TestAFolderThatMissedTheMigrationIsRefusedAndCanBeExported`.
