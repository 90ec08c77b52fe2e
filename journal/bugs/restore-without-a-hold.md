# A prune deleted the point of a restore that had no hold

**Found by** an independent test of recovery points.

**How it showed.** A mirror was unreadable as a restore began. The job later read it, and a prune there deleted its point.

**Cause.** Holds were tried once, and only where the point could be read at the start.

**Fix.** The leader tries again at each URL without a hold, at least every 10 s, while the job needs its point. A job that begins with no hold opens tables only with three copies.

**Cost.** Tables from a read-only store open at the end of their load, whatever `--ready-copies` says.

**Not fixed.** A prune can still stop a job whose store denies it writes, though no table that has opened then depends on the point. [No prune can see such a job](../restore/one-history.md#what-cannot-be-known).

**Test.** `TestARestoreWithoutAHoldOpensNoTableEarlyAndTakesItLater`.
