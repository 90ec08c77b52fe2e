# A former owner added points where no term showed its successor

**Found by** an independent test of recovery points.

**How it showed.** Its paused standing backup took an emptied repository from the cluster that was refilling it. It also added to a copy from before the history, and to a repository with no history from which its own points had been pruned.

**Cause.** A cluster knew that it had been replaced only by the terms of a history.

**Fix.** It also remembers the URL at which it was replaced, and then owns no repository that has points but no history. One whose jobs have added points at a URL never counts as new there. Each case needs `--take-over`.

**Test.** `TestAFormerOwnerOwnsNoRepositoryThatDoesNotNameItsSuccessor`, `TestAFormerOwnerWhosePointsArePrunedIsNoNewCluster`.
