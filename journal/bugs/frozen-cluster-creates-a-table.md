# A frozen cluster finished creating a table

- **Found by** an independent test.
- **How it showed.** A create waited for a paused node. `freeze`, the last backup and the promotion all succeeded, and the table then appeared on the old cluster only.
- **Cause.** A freeze refused new changes of tables, and did not look at those under way.
- **Fix.** Once it is committed, a freeze lists the tables that are in mid-change, and is confirmed only when none is left. If that takes over 15 s it names one, and does not succeed.
- **The same kind,** by an independent reading. A cancelled restore can leave tables that open a moment later. A freeze waits for those too (`TestAFreezeWaitsForTheTablesThatACancelledJobWillStillOpen`).
- **Rejected.** Waiting before the freeze, which spares the outage but never ends beside an application that keeps creating tables. Holding the table back until the unfreeze, which changes what the log means.
- **Cost.** One pass over a copy of the list of tables for each `freeze` and `unfreeze`, outside the lock.
- **Test.** `TestEveryRequestTellsTheTruthInEveryState`.
