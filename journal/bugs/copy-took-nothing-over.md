# A copy with `--take-over` replaced nothing

**Found by** an independent test of recovery points.

**How it showed.** The real points were copied back over those of an empty cluster. Restores still chose the empty one, and prunes then deleted the real data from both repositories.

**Cause.** The flag only skipped a check. Restores and prunes went by the points' times.

**Fix.** The copy gives the destination the source's history, which names the newest point and sets the others aside. [One history](../restore/one-history.md) has the design and its costs.

**Test.** `TestACopyThatTakesOverSetsTheOtherPointsAside`.
