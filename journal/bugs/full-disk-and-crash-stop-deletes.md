# One full disk and one crashed node stopped a shard's deletes and drops

- **Found by** [an independent check of clients' histories](full-disk-and-crash-stop-reads.md). Only the reads were fixed then.
- **How it showed.** A disk had 10 MiB free, its shard took 24 MiB of puts, and the leader was killed. No delete was accepted until that node returned.
- **Cause.** A commit needs a second log, and the full member could store no entry before it had all the data.
- **Fix** (`replication/dataless.go`). It takes the snapshot's position without the data, and holds only the log from there, as a late replica does. Each part reuses a state that the rest of the system knows:

  | Part | Becomes |
  |---|---|
  | Its old pairs | A remnant, which `recover --shard` and `export --from-disk` already treat as an earlier copy |
  | The replica | Empty, by the restart that follows a failed install |
  | Its report | Damaged and lagging, so that nothing counts it as a copy |

- **What safety needs.** Two members must have the data at that position. Otherwise A could go on without data while C is away, and then C while A is away, and the loss of B's disk alone would lose the shard.
  So the leader allows it only if it has heard from the other member that it has the data.
- **Rejected.** Keeping the old pairs in the running replica: its log would then vouch for data that it lacks, in every reader of logs. Deleting them: they may be the last sound copy.
- **A slip that the simulation found**, in 2 seeds of 8,000. A split's empty right half took a position while its parent still held the keys, and the parent broke when it reached the split. It is now refused, as a snapshot would be.
- **Exceptions.** At first a restart of the leader, and three other cases, [still stalled the shard](full-replica-cannot-always-go-on.md).
- **Cost.** One new field in a replica's record, from format 5. Until the absent member returns, the shard has one current copy, as before, but now acknowledges writes.
- **Tests.** `TestADeleteGoesOnWhenWhatAFullDiskHasMissedDoesNotFit`, which then also loses the leader's disk; `TestADropFreesAFullDiskThatHasNoRoomForWhatItHasMissed`; `TestAReplicaWithNoRoomKeepsItsOldCopyAndNeverPassesItForWhole`;
  and `TestWithdrawalsAndDatalessMembersLoseNothing`, in which about one seed in seven has such a member. On tmpfs volumes, six shards that lost a node amid puts took deletes in 13 ms at most, and `verify` agreed once there was room.
