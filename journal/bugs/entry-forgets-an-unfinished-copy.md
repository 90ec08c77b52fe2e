# A backup that added no point made half a copy pass for whole

**Found by** an independent test of [histories](../restore/one-history.md).

**How it showed.** A copy was killed after one of six points. A backup there then died between its entry and its root, or a `--take-over` was cancelled. A default restore gave the oldest point. After the take-over, the other five arrived as set aside.

**Cause.** The backup's entry dropped what the copy had yet to bring, and a claim went back to the newest point that was listed.

**Fix.** Each entry names the point that ought to be there already. A claim gives up only a point that is misdated, or that a backup is still storing.

**Test.** `TestABackupThatStoresNoRootHidesNoUnfinishedCopy`.
