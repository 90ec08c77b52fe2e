# `job promote --now` with an old standby's id exited with 0 in a frozen cluster

**Found by** an independent test.

**How it showed.** After a migration and a failback, the abandoned cluster was left frozen. At the next outage, `job promote standby --now`
printed the old summary and succeeded. Applications that were moved there read stale data, and could not write.

**Cause.** A repeated promotion was checked only without `--now`, since that check needs the store.

**Fix.** Any repeat is refused if the cluster has been frozen since the promotion, which needs no store.

**Cost.** None.

**Test.** `TestAPromotionIsNotRepeatedOnceTheClusterHasBeenFrozen`.
