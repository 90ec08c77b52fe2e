# A joiner that had just loaded reported no bytes

**Found by** a log of each move, in a restore with faults on 45 real machines.

**How it showed.** About 4 s after a node took a late replica of a sealed shard, its speed read as nothing, and it lost the replicas that it was loading. The job's progress also went back for a moment.

**Cause.** A late replica reported its shard's bytes only once it ran as a voter. A joiner is filled first and promoted afterwards, and in between it reported none. The leader takes the difference between two reports for progress.

**Fix.** It reports the bytes once it has the data. It still calls itself filled only once it votes. That costs nothing.

**Test.** `TestADeadNodesFinishedReplicasAreLoadedFromTheBackup` in test/whole fails if the job's progress falls with no move.
