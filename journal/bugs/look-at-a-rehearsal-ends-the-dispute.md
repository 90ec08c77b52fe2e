# A look at a rehearsal's point kept a take-over from disputing it

**Found by** an independent test of operators' tools.

**How it showed.** An operator restored a rehearsal's point under a prefix, or by mistake and then replaced it. A later take-over disputed nothing, so `--as-of` gave the rehearsal's data, and a prune deleted the real point.

**Cause.** A cluster's data counted as coming from the newest point that it had ever restored.

**Fix.** It counts as coming from the oldest point of which the cluster still has tables, apart from those under a prefix beside others. A restore whose tables are all gone no longer lets a cluster claim a repository either.

**Cost.** A take-over disputes more: one table left from an earlier owner's point is enough. Such points need `--point`, and stay longer.

**Missed at first.** A second test found that a new cluster which still had both restores claimed the repository with a plain backup, and so disputed nothing. A claim that would dispute points now needs `--take-over`.

**Tests.** `TestALookAtAPointMakesItNoSourceOfTheClustersData`, `TestATakeOverGoesBackToTheOldestDataThatItsClusterHas`, `TestNoTimeChoosesARehearsalsPointOnceTheOwnerIsBack`.
