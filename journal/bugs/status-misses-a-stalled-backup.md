# `status` missed a stalled backup

- **Found by** an independent test of the operator's tools.
- **How it showed.** With its share frozen, a backup showed as running, and nothing was listed for over 45 s.
- **Cause.** Only restores were sampled.
- **Fix.** Backups are too. One is excused while it waits for its next point, while the store answers the coordinator, and while a node without trouble reports that its copy gets on.
- **Rejected.** Going by the job's counters alone. They move a whole file at a time, and not at all while a large manifest is checked, so sound jobs would be listed.
- **Test.** `TestABackupThatStandsStillIsAProblem`.
