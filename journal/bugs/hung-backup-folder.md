# A hung backup folder stopped coordinators, restores and shutdowns

- **Found by** independent tests of backup and of restore, with a frozen file system and a FUSE mount that never replied.
- **How it showed.** A coordinator that had touched the folder could win an election but never lead again, so the catalog had no leader. One node's dead mount
  stalled a restore near its end, and a dead mount everywhere was never called trouble. SIGTERM ended none of these processes.
- **Cause.** A directory store made its system calls in the caller's goroutine, where no context can end them. A leader's term, a download and a clean stop all wait for such goroutines.
- **Fix.** The calls run in goroutines that the caller leaves when its context ends, with buffers of their own, and at most 256 are left on one folder.
  A read that stalls is given up and retried, as on S3. Also, a process ends seven seconds after it is asked to stop, whatever it waits for, with an error. That is as safe as a crash.
- **Writes are awaited, not retried.** A sync shows no progress, so giving up at a stall would shut out a folder that is only slow. The job pauses and names the folder after six seconds.
  A write that was left publishes nothing, unless it hung in the rename itself. A node's uploads still wait for their calls, since a sweep must know whether objects can still arrive.
- **Tests.** `TestAReadOfAHungFolderEndsWithItsContext`, `TestASlowWriteIsReportedAndAwaited`, `TestCallsOnAHungFolderAreLeftAndBounded` and `TestAStopEndsAtItsLimitWhateverHangs`.
- **Left.** A listing that hangs ends with its caller, but is not reported, since a long one looks the same. Its job now counts as stalled after 25 s.
- **Cost.** A restore from a folder copies each byte once more in memory, and starts a goroutine for each read. Not measured. A folder that needs over 24 s for one read now pauses a restore.
