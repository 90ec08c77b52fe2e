# Copies in both directions spread a lost cluster's points

**Found by** an independent test of recovery points.

**How it showed.** A replacement backed up to the offsite copy. After one copy back, the hourly copy brought the old cluster's stale points there, and the prune deleted the replacement's.

**Cause.** A copy passed if its source had any point of the destination's newest cluster.

**Fix.** A copy needs one history to have grown from the other. [One history](../restore/one-history.md) has the design and its costs.

**Test.** `TestACopyThatTakesOverSetsTheOtherPointsAside`, `TestARepositoryAndItsCopyGetAHistoryAfterAnUpgrade`.
