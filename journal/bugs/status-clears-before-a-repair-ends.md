# `status` listed nothing while a dead replica still counted in its shard's majority

- **Found by** an independent test of the core.
- **How it showed.** A node was given up. As soon as `status` listed nothing, the shard's leader was killed, and the shard stopped with two whole copies running.
- **Cause.** A shard counted as whole once the new replica ran. The group was then still in joint consensus, whose old half had the dead member. `node maintain` had the same gap.
- **Fix.** A shard is short of a copy, and its other nodes are not safe to stop, until each leaving replica that cannot vote has left its record.
- **Rejected.** Going by the voters that the leader reports. Its followers may not have applied that change yet.
- **Cost.** Both wait for a few more commits.
- **Test.** `TestAShardIsAtRiskUntilItsDeadMemberHasLeftTheGroup`.
