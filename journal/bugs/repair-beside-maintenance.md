# Repair deleted a voter while another member had been called safe to stop

- **Found by** an independent test of repair.
- **How it showed.** On three nodes, `node maintain` said that one might stop. Rot was then found on a second, and repair deleted that replica to copy it again. The operator stopped the first, and the shard served nothing until it returned.
- **Cause.** [The earlier fix](repair-deleted-a-needed-voter.md) asked only whether the other two had caught up.
- **Fix.** They must also be members that `node maintain` would count on: present, not under maintenance, and with a disk that answers.
- **Test.** `TestADamagedReplicaStaysWhileAnotherMemberMayBeStopped` in `test/simulation`.
- **Cost.** The damage stays until the maintenance ends, unless another node can take the replica.
