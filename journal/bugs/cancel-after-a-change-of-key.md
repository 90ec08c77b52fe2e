# A backup that was cancelled after a change of key kept its objects and its hold

- **Found by** reading the code, while fixing the plain-text backups.
- **How it showed.** The job said for a day that its objects were still being deleted, and then left them.
- **Cause.** Every step demanded the job's key, the clean-up too.
- **Fix.** Releasing a hold needs no key, and nor does seeing that there is no root. If there is one, the clean-up still waits for the key, since another key would take the job's own root for a stranger's.
- **Test.** `TestABackupThatIsCancelledAfterAChangeOfKeyCleansUp`.
