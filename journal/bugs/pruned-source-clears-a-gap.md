# A copy from a pruned source clears another copy's gap

**Found by** an independent test of repositories.

**How it showed.** A copy failed to bring a middle point. A second copy followed, from a repository that had pruned that point. `restore --as-of` then gave the point before, with no refusal.

**Cause.** `gapOfCopy` keeps the destination's gap only if the source is too old to fill it. So it takes any source's prune as giving the point up.

**Fix.** None; it is open. Keeping a gap unless the source lists both its ends was tried, and mends this. But a gap then outlasts a prune of the very source that left it, so `--as-of` stays refused, and `TestAPointThatACopyPassedOverLeavesAGap` fails. A gap would have to name its source.

**Cost.** None.

**Tests.** `TestACopyFromAPrunedSourceLeavesAnotherCopysGap` is expected to fail.
