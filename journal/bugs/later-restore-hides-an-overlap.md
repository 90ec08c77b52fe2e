# `--as-of` gave a replaced cluster's point, after a second restore or one from a copy

- **Found by** an independent test, before any release had it.
- **How it showed.** A new cluster served while the old one still added points. It then restored the old one's last point under a prefix, and took the repository over. A rollback to a time in between gave it the old cluster's data. So did one in a cluster that had been restored from a copy.
- **Cause.** The take-over dated the overlap from the last restore of that URL alone.
- **Fix.** Each restore counts that still has a table, if it read that URL or the repository has its point. If there is none, all count, since the point may have been pruned. Counting all would refuse a year's times in a cluster that had rehearsed a year ago.
- **Two more cases.** A cluster that was filled from a single backup, or by clients, had no restore that counted. Such tables now count from when they opened, except at a promotion. So an old scratch table makes the times since then need `--point`; counting them only if no restore did was undone by one restore under a prefix.
  And the overlap ended at the take-over, while times chose the old cluster's last point until the next owner's first. Such a point is now refused for any time.
- **Tests.** `TestNoTimeGivesThePointOfAClusterThatHadBeenReplaced`, `TestAnOverlapLastsUntilTheNextOwnersFirstPoint`.
