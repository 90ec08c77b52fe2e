# A node that can read the store but not upload is not named, and can pause a backup (open)

- **Found by** an independent test of the paths to the store.
- **How it shows.** One node's uploads fail while its reads work: its path loses full-size packets on the way out, or its credentials are read-only. `status` names no path.
  If the other replicas restart during a backup, only that node has the cut. The backup then stays paused and takes no new cut. No data is lost.
- **Cause.** `probe.Reach` tests a backup's path with a small read of the root, and takes "no such key" for a pass. That clears the suspicion that the failed uploads raised, so the node never counts as cut off.
- **What helps.** The job's line names the node. Mend its path or credentials.
- **Plan, not tried.** Test a backup's path with an upload of several packets. Paths are tested for up to an hour after the job, so that upload must leave nothing in a finished or cancelled backup.
- **Test.** `TestAPathThatTakesNoUploadsFailsABackupsTest` in `probe` is expected to fail. It shows the cause, not the pause.
