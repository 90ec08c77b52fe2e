# After a discarded rollback, points and comparisons missed what it had written

- **Found by** reading, and by an independent test, before any release had it.
- **How it showed.** A table was restored from a point and not written. A rollback to another point was half done when `job cancel --discard` opened it. A standing backup then stored the first point's pairs, `diff` found nothing, and a second rollback left the table wrong.
- **Cause.** A replica takes a restored table to equal its point until the first write that is no patch. That was meant for a standby's patches, and a rollback's counted too.
- **Fix.** A write to a table that is fenced for a switch is noted like a client's. The replica decides that from its own state, so it also holds if a forced recovery of the catalog forgets the job. That case cannot arise in any event: a node that has applied the fence is refused by such a catalog.
- **Tests.** `TestPointsAndRollbacksSeeWhatADiscardedSwitchHasWritten`, `TestAForcedRecoveryInMidSwitchKeepsTheTablesClosed`.
