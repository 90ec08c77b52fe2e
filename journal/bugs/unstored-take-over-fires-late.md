# A take-over that had stored nothing took effect on its cluster's return

**Found by** an independent test of [histories](../restore/one-history.md).

**How it showed.** The store failed the claim of a `--take-over`, and the cluster was lost. When it returned, it took the repository from its replacement, and a prune deleted that one's points.

**Cause.** The flag stayed armed until the claim, against whoever owned the repository by then.

**Fix.** The job records the owner when it is submitted, and takes the repository from no third cluster.

**Rejected.** Recording the history's position: an owner that adds a point every second could never be replaced.

**Not covered.** A copy of either cluster's disks has its id, and so is no third cluster. A job from before `upgrade finish` records no owner.

**Test.** `TestATakeOverThatWasNeverStoredLapsesWithTheNextOwner`.
