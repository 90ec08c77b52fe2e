# A job said that its tables would open in 5 s, three minutes before they did

**Found by** an independent test on 150 one-core machines.

**Cause.** The time until the last table opened was the job's time left, times the first pass's share of the bytes left. That assumes that all nodes work on the first pass until it ends, but the fast ones go on to the second.
It also reached zero with the last byte, though a table then waits for a read-back, and for any of its shards that changes members. A table's own forecast said half a second for as long as a move lasted.

**Fix** (`coordinator/restore/opening.go`, `timeleft.go`).

- The first pass ends with its last node, by the rule that the job's end uses, plus one shard and its read-back.
- The time is unknown while a table waits for an absent or stuck node, a move, a repair or the store, and the progress line says so. A table with a moving shard gets no forecast.
- The job's end counts awaited snapshots by receiver and by sender, since no other node can take them.
- An estimate that one slow node sets used to be withheld, because the whole job's rate did not bear it out. It is now given if that node's speed has lasted.

| In the simulation, 12 nodes | Seconds until the last table opened | Said before | Now |
|---|---|---|---|
| Unequal nodes | 11.5 | 6.0 | Within the test's bounds |
| A node stops loading at 90% | 23 | 0.6 | The table no longer waits for its moves |
| A node dies at 90% | 50 | 6.8 | Unknown |
| A slow node keeps its work | 162 | 74 | Within the test's bounds |

With 12 real nodes under CPU quotas, one of which was paused for good, the time to the job's end was given in 140 of 151 polls. After the fault it was off by −30% to +37%. No time was given for the tables, which waited a minute for repairs.
With one killed, it was given in 117 of 202 polls, and was off by −62% to +42% (median −4%). The tables' time was given in 18 of 99, and was 44 to 66% short.
There one node ended up with all the work that was left, on a machine whose load average was over 100. We did not establish whether its speed fell, or the estimate counted on help that never came.

**What remains.** Nothing foresees a fault, or the moves and merges with which a job settles; in that phase the time left is unknown.
A table whose shard loses a node [still waits for the repair](a-table-waited-for-a-move-of-its-late-replica.md): in the paused run, for 56 s after the last seal.

**Cost.** A few more passes over the nodes for each description of a job.

**Tests.** `opening_test.go` in `test/simulation`, and `TestAProgressLineSaysWhatIsUnknown`.
