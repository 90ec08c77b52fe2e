# A prune replaced a sound point by a damaged one

**Found by** independent tests of repositories.

**How it showed.** The kept point had rotten data, a flipped bit in its root's totals, or, under `--keep-daily`, a missing object. The sound one before it was deleted. A copy passed the bad root on.

**Cause.** A prune compared sizes, only for the newest points, and never checked a root against its pages.

**Fix.** It [checks each successor](../restore/what-prunes-and-copies-read.md). A page that two roots describe differently is read for each.

**Cost.** A prune reads data.

**Tests.** `TestNoRotMakesAPruneReplaceASoundPointByADamagedOne`, `TestADamagedOlderPointKeepsOnlyThoseThatItWouldReplace`, `TestNoPruneOrCopyAcceptsARootThatARestoreRefuses`.
