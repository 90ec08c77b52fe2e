# After an interrupted prune, copies brought no new point

**Found by** an independent test of repositories.

**How it showed.** Each copy stopped at the oldest point, which the prune's notice covered.

**Cause.** Only damage let a copy go on to the next point.

**Fix.** It copies the other points, and then fails. An interrupted prune narrows its notice to the deletions that got no answer.

**Cost.** None.

**Tests.** `TestACopyBringsBackNothingThatALateDeleteMayRemove`.
