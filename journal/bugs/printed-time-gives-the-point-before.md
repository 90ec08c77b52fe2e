# A backup's printed time restored the backup before it

**Found by** an independent test of recovery points.

**How it showed.** The line `As of`, given to `restore --as-of`, chose the previous point.

**Cause.** The summary dropped the milliseconds, which the choice compares.

**Fix.** It prints the time as `backups list` does.

**Cost.** None.

**Tests.** `TestABackupsTimeIsPrintedExactly`.
