# A prune deleted the last sound point after a new leader had resumed a backup

- **Found by** an independent test. A table was put back from an old point, and the leader was killed during the next backup. That point named the old one's files, which later rotted. A prune kept it, and deleted the only sound point.
- **Cause.** A prune skipped a point's ancestors unless its root said `borrows`. Only an editor set that, and the resumed backup used a writer.
- **Fix.** A prune skips them only for a point that says it is `plain`, which is false by default. Existing repositories are cured thereby. Roots still say `borrows`, for the sixth release's prunes.
- **Cost.** A prune opens the manifest of each single backup that it deletes.
- **Test.** `TestAPruneReadsWhatAPointSharesOnlyWithItsGrandparent`.
