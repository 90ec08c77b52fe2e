# A backup that was cancelled while its share was away left its objects

**Found by** an independent test of backups and stores.

**How it showed.** The job's reason was empty at once, and its objects were still there when the share came back.

**Cause.** The clean-up took a missing folder, like a missing bucket, for proof that nothing was left.

**Fix.** A missing folder is trouble to wait out, and the job's reason says so.

**Test.** `TestACancelledBackupWaitsForItsFolderToDeleteItsObjects`.

**Cost.** If the folder was deleted on purpose, the job says that it is still deleting until it gives up, after a day.
