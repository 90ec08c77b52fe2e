# Half a copy of an earlier release's repository gave its oldest point

**Found by** an independent test of [histories](../restore/one-history.md).

**How it showed.** The copy was killed. A default restore took the one point that had arrived, and its cluster could then claim the repository.

**Cause.** Only a history said what a copy had yet to bring, and such a repository has none.

**Fix.** The copy first stores an empty object that names its last point. A prune deletes it once that or a later point is there.

**Rejected.** Giving the copy a history would shut out the earlier release in mid-upgrade. The copy's hold is released when a copy fails, so it shows too little.

**Test.** `TestAnUnfinishedCopyWithNoHistoryGivesNoOlderPoint`.
