# A backup that started again failed because of a newer restore

- **Found by** an independent test of the operator's tools.
- **How it showed.** After a rolling restart, it failed with "the backup would be incomplete".
- **Cause.** Each new cut applied the check that refuses a new request.
- **Fix.** A job that was accepted leaves such tables out and records that, as a standing backup does. They did not exist when it was asked for, so undisturbed it would have lacked them too. `job resume` checks anew.
- **What failed.** Pausing until the tables were ready. The other tables then had no backup for as long as the restore took.
- **Cost.** Such a backup is partial, and does not count as the last good one. A rolling restart that is paced only by `/readyz` still makes it start again.
- **Test.** `TestABackupThatStartsAgainIsNotStoppedByANewerRestore`.
