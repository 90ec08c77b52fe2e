# A take-over disputed nothing once its restored point was pruned

**Found by** an independent test of recovery points.

**How it showed.** `--as-of` took a rehearsal's point.

**Cause.** The take-over looked for the restored point only among those still listed.

**Fix.** It takes the ids from the cluster's own jobs, and finds their terms by the terms' ranges.

**Test.** `TestATakeOverGoesBackToAPointThatHasBeenPruned`.
