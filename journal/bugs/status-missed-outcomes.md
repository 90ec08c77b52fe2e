# `status` said that nothing was wrong with a cluster that needed an operator

**Found by** independent tests of the operator's tools (one coordinator left), of storage (no inodes left, and a log database that could not be
compacted) and of replication (zones that allow no witnesses). The job that stands still came from reading the list of checks.

**How it showed.** `status` exited with 0 while the catalog had one copy; while every write had been waiting for 30 s and no key could be read; and in six nodes
with zones of 3, 1, 1 and 1, where one absent node then kept a table down after a power cut.

**Cause.** The checks were a list of known causes. A disk was stuck only if a test write to a file of its own hung or met a read-only file system, so a database that waited for
anything else looked healthy. Coordinators were checked only while they had a seat, witnesses only once they had been chosen, and jobs only if they named their own trouble.

**Fix.** Four checks look at the result instead.

| Problem | Rule |
|---|---|
| `node_disk_stuck`, `coordinator_disk` | A real write to the log or to a state machine has waited for 20 s. The replication host already timed those |
| `too_few_coordinators` | Fewer have seats than the cluster folder lists, up to three |
| `no_witnesses` | There are six nodes, and the function that chooses witnesses finds none for a process |
| `job_stalled` | None of a running job's counters has moved in 25 samples, a second apart. While it settles, a catalog change or a copy under way is progress |

Both waits count ticks and read no clock, so a paused process blames nothing.

**Decisions.** A node with a waiting write is reported but does not count as away. It may be only slow, and if all disks are, replacing replicas would make that worse.
`no_witnesses` asks the chooser and not the processes' reports, which are empty for a second after every first start and would need a timer. Relaxing the limits per zone for such layouts
was rejected: they are what lets a proof outlive the rollback of a whole zone.

**Tests.** `TestWhatLeavesNoMarginNeedsAnOperator`, `TestAJobThatStandsStillIsAProblem`, `TestAWriteThatWaitsForTwentySecondsIsStuck`, `TestProcessesThatCanHaveNoWitnessesAreNamed` and
`TestStatusAsksForARemovedCoordinatorsSuccessor`.

**Cost.** One field in a node's report, and one description of each running job a second. Clusters in those zone layouts now fail `status` until they get more nodes. A step that shows
no counter for 25 s, such as a very slow commit of a backup, is reported although it may yet end.
