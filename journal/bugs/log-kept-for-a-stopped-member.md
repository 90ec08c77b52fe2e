# An idle group kept up to 256 MB of log for a member that had stopped

- **Found by** a test that failed on fast machines, and passed with the race detector.
- **How it showed.** A coordinator crashed, 18 MB were written, and the leader never trimmed its log.
- **Cause.** A leader keeps more log for a live member that is catching up. A log was trimmed only after writes, and these had ended before the member counted as away.
- **Fix.** A replica that keeps more than the usual 16 MB for such a member stays on the list for the next checkpoint.
- **Cost.** One checkpoint a second while that lasts.
- **Test.** `TestACoordinatorOutlivesACrashInItsInstall`.

## The first 16 MB stayed too

- **Found by** [the audit of Raft](../cluster/audit-raft.md).
- **Cause.** When the member had caught up, nothing asked for another checkpoint, or told the other follower.
- **Fix.** A replica with 256 KiB of log or more asks for a checkpoint when it learns that all members have more of it. A leader that has trimmed such a log sends one round of heartbeats.
- **Cost.** That round. A shorter log still waits for the next write.
- **Test.** `TestALogThatWasKeptForAMemberGoesOnceItHasCaughtUp`.

**A fault of that fix.** Its test failed once in a loaded CI run, after an election. By reading, there were two ways. A new leader's first message lowered what a follower knew
all members to have, and a leader that had already trimmed its own log never told it again. A leader also told nobody if it had applied an entry during the checkpoint.
That index now only rises, and the leader always tells. `TestANewLeaderDoesNotUndoWhatAFollowerKnowsAllToHave` shows the first way; the failure itself was not reproduced.
