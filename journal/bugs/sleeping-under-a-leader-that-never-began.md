# A restore hung on a shard whose appointed leader never began

- **Found by** repeated runs of CI: `TestLocalDamageInMidRestore` failed once.
- **How it showed.** The job stood at 39 of 40 tables. One sealed shard had no leader, and one lost replica: "the replica is not loaded on this node".
- **Cause.** That replica was the appointed leader, and lost its data between its report and the seal. The other two began asleep. Sleepers wake if the leader's host goes away or restarts, or if its group resigns.
  Here the host ran, and there was no group to resign. Repair waited for an election, and no client could ask for the hidden table.
  Dropping the load of some appointed leaders just before they begin gave the same state with each `--ready-copies`.
- **Fix.** The coordinator plans another leader for an unpublished shard that has none, and whose planned one is lost. That order wakes the others. With the planted fault, 9 restores of 9 then ended exactly.
- **Rejected.** A message from the broken replica's node could come before the others have begun. A greeting from each new follower could come before a sound leader has, and cause the elections that sleeping saves.
- **Tests.** `TestAnAppointedLeaderThatCannotStartIsReplaced`, with `TestSleepersFollowAnOrderToChangeTheLeader`. The test that failed is unchanged.
