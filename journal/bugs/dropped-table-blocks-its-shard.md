# A shard waited for a dropped table's file

**Found by** an independent test of restores.

**How it showed.** Its sound tables stayed unavailable until the nodes restarted.

**Cause.** A drop changes a sealed shard's list of files but not its epoch, and a retry reused the list.

**Fix.** A sealed shard is listed afresh at each try, and a new fence restarts a download that is stuck.

**Cost.** One call to the coordinator for each retry.

**Tests.** `TestALateReplicaStopsWaitingForADroppedTablesFile`.
