# A later disk of a recovery's survivor was overwritten unsaved

- **Found by** an independent test.
- **How it showed.** `recover --shard` went on from last night's image of a node's disk. The real disk was put back while all nodes were stopped. A snapshot replaced its copy, which had the only copy of an acknowledged write. With a longer log, the replica stayed stuck instead.
- **Cause.** The survivor keeps its id, so that disk passed for a lagging member. The check before a snapshot covered other replicas and remnants, but not the replica's own copy.
- **Fix.** That check covers the replica's own copy. And a replica that [is from before the recovery](../cluster/installs.md#telling-a-survivors-disks-apart) never joins the group: it becomes a remnant, is reported as broken, and is saved before it goes.
- **Tests.** `TestALaterDiskOfTheSurvivorIsSavedAndReplaced` and `TestALaggingMemberSavesACopyFromBeforeARecoveryAndCatchesUp`.
