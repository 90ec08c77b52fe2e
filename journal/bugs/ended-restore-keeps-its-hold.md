# A restore that ended while its share was away kept its hold

**Found by** an independent test of jobs.

**How it showed.** The share was unmounted for four seconds around `job cancel`. Prunes then kept the point.

**Cause.** The release gave up at any error that takes an operator to mend.

**Fix.** It goes on trying for about a day. It must end some time, since a repository may have been deleted. Each new leader tries again, and a prune names the hold.

**Test.** `TestARestoreThatEndsWhileItsFolderIsAwayReleasesItsHoldLater`.
