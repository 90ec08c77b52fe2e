# A backup left out a table that had opened before its point

- **Found by** an independent test of backups, which paused one node for 0.5 s between the plan and the point.
- **How it showed.** A partial backup called a table not restored, though it had acknowledged a write before another write that the backup had.
- **Cause.** The check after a cut let a table go from restoring to ready, so that a large restore could not fail every attempt.
- **Fix.** That now fails the attempt. In return, restored tables do not open or swap in during an attempt, and it waits for swaps that have begun. So `restore --replace` no longer starves a standing backup either.
- **Cost.** A table opens later by the length of an attempt, and 10 s at most. A longer attempt beside a busy restore fails.
- **Test.** `TestATableWaitsForACutAndFailsOneThatItOpensIn`.
