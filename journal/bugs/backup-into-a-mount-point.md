# A backup straight into a mount point did not wait for its share

**Found by** an independent test of backups and stores.

**How it showed.** If `--to` was the mount point itself and the share was unmounted, the nodes wrote onto their own disks. The job then failed
where it should pause, and left its earlier objects on the share. If it had stored nothing yet and all processes shared one machine, it could succeed on the local disk.

**Cause.** A share counted as away only if the backup's folder was missing, and a mount point stays. A delete that found nothing there also counted as done.

**Fix.** The operator's command makes the job's own folder, `data/<random>`, and nothing else ever does. Every write, delete and listing that
does not find it is trouble to wait out. Sweeps keep it until a cancelled job's clean-up is in the catalog. A job that an earlier release opened keeps the old rule.

**Rejected.** A marker file has to be deleted at the end, and a crash or a `job resume` beside that delete leaves a job waiting for a mark that is gone.
Comparing device numbers misses bind mounts, and machines that reach the folder in different ways.

**Cost.** One `stat` for each object. A failed job, or one that is cancelled before its cut, leaves an empty folder. A share that is
already unmounted when `backup` or `job resume` is typed cannot be told from a plain folder.

**Tests.** `TestABackupToAMountPointWaitsForItsShare` and `TestACancelledBackupToAMountPointWaitsToDeleteItsObjects` in `internal/coordinator/backupjob`.
