# `--as-of` skipped a point that a copy had failed to bring

**Found by** an independent test of the fixes to repositories. The slow point was one of its leads.

**How it showed.** A copy of a fourth-release repository went on past a rotten point. For that point's time, `--as-of` then restored the one before. The same followed, with a history too, when a copy was killed while it brought a slow backup's point, which was older than the destination's newest.

**Cause.** With no history, a copy named only its last point as awaited. With one, it took any missing point below the destination's newest for one that had been pruned there.

**Fix.** Every point that the source has and the destination lacks counts as missing. With no history, a copy first names the last point of each missing run, and names each point that fails before it goes on. Further copies pass the names on.

**Rejected.** Naming every point at the start: a copy with no right to delete would leave an object for each.

**Cost.** While a copy brings back points that its destination had pruned, `--as-of` there needs `--point` for their times.

**Tests.** `TestAPointThatACopyPassedOverLeavesAGap`, `TestAKilledCopyOfASlowPointLeavesAGap`.
