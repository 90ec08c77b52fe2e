# A rebuilt shard was called lost again for a moment

- **Found by** CI: `TestALateReplicaAndTheBackupOutliveTwoDisks` gave up with "some shards are still lost". On four crowded cores it failed 1 run of about 30.
- **How it showed.** `recover --shard all` succeeded, and a listing 0.25 s later had one table as unavailable. The next had none.
  The test wanted both in one try, and every later `recover` rightly said that no shard was lost.
- **Cause.** A rebuilt shard counted as working while its leader was the only voter, or once two members reported that they ran. The leader reports a promotion before the new voter does.
  In between the shard counted as lost: `status` advised another recovery, and a drop would not have waited for it. A trace showed that state 137 times in 36 runs.
- **Fix.** A voter that the leader names, and that still reports itself as joining, takes nothing from the leader's majority.
- **That fix was incomplete.** A leader names its voters only while members change. An independent test delayed both new members' reports past the end of that, and the shard was called lost again.
  The record now decides: all members of a settled shard are voters, whatever their last reports say. That costs nothing.
- **Wrong guesses.** That `recover` never brought some shard back, and that the listing's cache of outages was stale.
- **Tests.** `TestARebuiltShardIsNotLostAgainWhenItsLeaderReportsANewVoterFirst`, `TestARebuiltShardIsNotLostAgainWhileItsNewVotersReportsAreLate`. The test that failed now allows only one successful `recover`, and then waits for the listing.
