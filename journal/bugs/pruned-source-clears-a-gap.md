# A copy from a pruned source clears another copy's gap

**Found by** an independent test of repositories.

**How it showed.** A copy failed to bring a middle point. A second copy followed, from a repository that had pruned that point. `restore --as-of` then gave the point before, with no refusal.

**Cause.** `gapOfCopy` keeps the destination's gap only if the source is too old to fill it. So it takes any source's prune as giving the point up.

**Fix.** None; it is open. Keeping every gap was tried, and TRIED

**Cost.** None.

**Tests.** `TestACopyFromAPrunedSourceLeavesAnotherCopysGap` is expected to fail.
