# A backup whose folder was emptied gave advice that could not work

- **Found by** an independent test of jobs. No release has it.
- **How it showed.** After `rm -rf` of a running backup's contents, the job paused and asked for its share to be mounted. `job resume` changed nothing. In the releases the job failed, and a resume succeeded.
- **Cause.** A job [waits for its own folder](backup-into-a-mount-point.md), and an emptied folder looks exactly like the mount point of a share that is away.
- **Fix.** The job still pauses, and its reason names both steps: mount the share, or cancel the job. A new backup to that folder then succeeds.
- **A fix that was undone.** `job resume` made the folder again. But resuming is the first thing that an operator tries on a paused job, and with the share away that put the backup under the mount point, which is the worse bug.
- **Rejected.** Failing the job when the folder is missing, since an unmounted share would then throw hours of copying away.
- **Cost.** The backup needs a new job. The cancelled one looks for its objects for a day.
- **Test.** `TestABackupWhoseFolderIsGoneNamesAStepThatWorks` in `internal/coordinator/backupjob`.
