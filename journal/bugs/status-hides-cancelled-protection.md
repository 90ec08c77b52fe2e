# `status` said that nothing was wrong after a standing backup or a standby was cancelled

- **Found by** an independent test.
- **How it showed.** Writes were in no backup, or hidden tables kept their space and fell behind, and `status` listed nothing.
- **Cause.** Its checks looked only at jobs that ran or had failed.
- **Fix.** Two notes, `backups_stopped` and `standby_cancelled`. An operator has chosen both, so the exit status stays 0, and the alert for lasting notes fires after two hours. The first ends with any later backup, and is left out while the cluster is frozen or a standby, as after a move.
- **Cost.** `status` goes through the remembered jobs once more.
- **Test.** `TestStatusTellsThatTheOnlyStandingBackupIsCancelled`, `TestStatusTellsOfACancelledStandbysHiddenTables`.
