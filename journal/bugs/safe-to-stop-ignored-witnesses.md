# `node maintain` and `node drain` let a needed witness stop

**Found by** independent tests of the operator's tools and of membership. An earlier review had suspected the limit of 5 s.

**How it showed.** Of six nodes, three that shared no shard were each called safe to stop, and then no write was acknowledged. Of nine, three were drained and stopped while a fourth, whose disk they
witnessed, was down. It could never change its witnesses again, and one more absent node stopped its writes.

**Cause.** `node maintain` counted only replicas, though with a member absent the other two each need three of their five witnesses. `node drain` asked only processes that were live, and gave up waiting for those after 5 s.

**Fix.** The leader keeps each node's last reported witnesses, also while it is away.

- `node maintain` waits until every coordinator, and every node that has a shard and stays in service, keeps a quorum of witnesses that are present and not under maintenance. During a change, both sets count.
- A node under maintenance becomes the last choice as a witness. Taking it off the list would leave a cluster of six with none at all.
- `node drain` and `node remove` wait, with no limit, until no process has the node as a witness. One that this leader has not heard from may have any. They do not wait if the node has already stopped, so a dead node can always be removed.

The replies count these waits in `shards_at_risk` and `replicas_left`, so programs that repeat the call until those are zero need no change.

**Tests.** `TestMaintenanceLeavesEnoughWitnesses`, `TestADrainWaitsForAnAbsentNodeThatItWitnesses`, `TestTheCatalogsWitnessesAreNotAllMaintainedTogether`, `TestAnAbsentProcessStillReliesOnItsWitnesses` and
`TestANodeUnderMaintenanceIsTheLastChoiceAsAWitness`.

**Cost.** A drain can wait for an absent node or coordinator until that returns or is removed, and says so. Announcing maintenance makes about five processes change their witnesses.
