# A failing node was left out of the balance bound, and of the summary

**Found by** an independent test of the promises.

**How it showed.** A job succeeded with a replica skew of 1.14 while a failing node held 1.9 times the mean. With one of three nodes failing, a summary showed leaders at 1.7 times the mean, and named nobody.

**Cause.** A failing node counted as absent, and was named only if it lost a replica.

**Fix.** The maximum of replicas holds for it, and a job has its replicas replaced until it does. The summary names every failing or draining node. The mean of leaders must leave those out: two of three nodes cannot lead all shards within 1.25 times the mean.

**Cost.** A job can wait for those copies.

**Tests.** `TestTheBalanceBoundHoldsForAFailingNodeToo`, `TestASummaryNamesANodeThatBeganToFail`.
