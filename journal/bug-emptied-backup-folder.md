# A backup whose folder was emptied paused for good

- **Found by** an independent test of jobs.
- **How it showed.** After `rm -rf` of a running backup's contents, the job asked for its share to be mounted. `job resume` exited with 0 and changed nothing. In the first release the job failed, and a resume succeeded.
- **Cause.** A job [waits for its own folder](bug-backup-into-a-mount-point.md), which `job resume` made only for a failed job. A job without its folder can never fail.
- **Fix.** `job resume` makes it for a running job too. If files are missing, the job then fails before its root is written, and can be started again. A resume that ends an operator's pause makes nothing, since the job could not yet say that its share is away.
- **Rejected.** Failing the job when the folder is missing: it cannot be told from an unmounted share, and hours of copying would be thrown away.
- **Cost.** As with a failed job, a resume while the share is unmounted makes the folder on the leading coordinator's own disk. Nodes on other machines still wait for the share.
- **Test.** `TestResumingABackupThatWaitsForItsDeletedFolderMakesItAgain` in `internal/cut`.
