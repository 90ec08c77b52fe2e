# A lost cluster went on beside its replacement's slow first point

**Found by** an independent test of recovery points.

**How it showed.** The old machines came back while that point was being stored. They added stale points from then on, and a prune deleted the replacement's.

**Cause.** A point's id is the time of its cut, so the slow point appeared among ids that the old cluster had already checked.

**Fix.** A new owner stores its claim before it takes its cut, and each point needs an entry of its own. [One history](../restore/one-history.md) has the design and its costs.

**Test.** `TestAClaimStopsTheOldClusterBeforeTheFirstPointIsStored`, `TestNoPointOfAReplacedClusterBecomesTheNewest`.
