# Beside a full disk, repair deleted a voter that the shard needed

- **Found by** an independent test of full disks.
- **How it showed.** On three nodes, one replica lagged on a full disk and another had rot. Repair deleted the rotten one to copy it again, and nothing was committed from then on.
- **Cause.** The other members only had to be running. One that needs a snapshot, and has no room for it, runs but cannot help to commit.
- **Fix.** A replica is deleted in place only while the leader reports the other members as caught up. A move to another node keeps the old vote, and so does not wait.
- **Test.** `TestADamagedReplicaStaysWhileAnotherMemberLags` in `test/simulation`.
- **Cost.** The damage stays until the lagging member has caught up.
