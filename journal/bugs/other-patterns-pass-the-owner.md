# Other patterns let a lost cluster add points

**Found by** an independent test of recovery points.

**How it showed.** The replacement's backup had an `--exclude` that matched nothing. The old cluster returned, and a plain restore took its stale point.

**Cause.** Only points with the same patterns were compared, while restores choose among all.

**Fix.** Ownership no longer depends on patterns. [One history](../restore/one-history.md) has the design and its costs.

**Test.** `TestAnEmptyClusterWithOtherPatternsAddsNoPoint`, `TestAReplacedClusterAddsNoMorePoints`.
