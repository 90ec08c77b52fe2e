# `backups copy` succeeded without the points that were set aside

- **Found by** an independent test. After a failback, such a point was the only record of the other cluster's writes. A copy to an empty URL exited with 0 and did not bring it. A copy onto itself also exited with 0.
- **Cause.** A copy took only the points of the source's history. Nothing compared its two places.
- **Fix.** A copy brings every listed point. It first has the destination's history set aside those that the source's does, unless the destination already counts them. A repository's copy is refused if its hold shows in the source, whatever the URLs. A single backup's is refused if they are equal, or name one folder.
- **Cost.** A damaged point that is set aside now fails the copy, after the others are copied.
- **Test.** `TestACopyBringsThePointsThatAreSetAside`, `TestACopyOntoItselfIsRefused`, and a new check in `TestNoChainOfCopiesGivesAWrongPoint`.
