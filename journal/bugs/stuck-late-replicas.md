# Sixteen stuck late replicas held up all others

**Found by** an independent test of restores.

**How it showed.** With the backup gone and a node away, tables whose three nodes all ran stayed on one copy.

**Cause.** Only a job's first 16 late replicas may ask for snapshots, and those of shards without data come first.

**Fix.** That window doubles whenever it holds only replicas that nothing has filled for 5 s. Passing over shards without a leader was considered, and would have missed broken paths and damaged leaders.

**Cost.** After such a stall, more replicas come from peers that a recovered store could have supplied.

**Tests.** `TestLateReplicasThatCannotBeFilledHoldUpNoOthers`, `TestFewLateReplicasWaitForSnapshotsWhileThoseArrive`.
