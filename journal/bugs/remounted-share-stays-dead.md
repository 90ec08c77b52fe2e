# A share that was mounted again stayed dead to Longshore

**Found by** an independent test of restores and backups.

**How it showed.** A share's server died in mid-job. The operator detached the mount with `umount -l` and had the same files at the same path again.
The job stayed paused, and new restores from that folder were refused, until the processes were restarted.

**Cause.** Calls on the dead mount never return. A process allows 256 such calls for each folder and then makes no more, a node with a hung copy takes no
more of that cut, and the leader waits for a write for as long as it takes. All three waited for the old calls.

**Fix.** While calls stall, the process looks at the folder with a `stat` of its own. If that finds another directory, or returns while an earlier one still hangs, the
share has been mounted again: the old calls no longer count, and whoever waits for one tries again.

**Rejected.** Letting a call through now and then, and forgetting the hung ones if it returns, would leak threads without end on a mount that answers only from its cache.

**Cost.** A `stat` a second while a backup copies or a call stalls. On a dead mount they grow further apart, so a remount is noticed within a tenth of the outage.
A node whose copy never returns keeps that cut's files on its disk until it restarts.

**Test.** `TestAFolderThatIsMountedAgainIsUsedAgain` in `objstore`.
