# A job called a table restored before its replicas had stored that, and a rebuild deleted it

**Found by** an independent test of the fix in bug-tables-without-a-trace.md.

**How it showed.** The three nodes of one of a group's shards paused just before the other shard loaded. After 3 s `restore --wait tables` exited with 0,
`job tables` said `restored`, and the group's other table was ready. After a crash and `recover --catalog` from a coordinator that had missed the restore, one table of the group was gone.

**Cause.** The catalog's publishing was the report, and the leader held some answers back from memory: per shard and not per group, for a job only 3 s, and in most commands not at all.

**Fix** (`coordinator/catalog/report.go`, `coordinator/restore/report.go`). The report is a catalog record of its own. Publishing leaves a unit's tables ready but unreported, and the leader reports them once
two replicas of each shard have stored the publishing, or the shard is lost. Until then look-ups, listings, waits, `job tables`, `verify`, backups, drops and renames take them as being restored,
no count includes them, and the job does not end. No answer waits, and a new leader knows what its predecessor has reported.
A cancel keeps such tables. They are then `unavailable` until their report, and the cancel waits up to 2 s so that its answer counts them.

| Rejected on paper | Why |
|---|---|
| Subtract the shards that the leader remembers as publishing | A new leader cannot tell which were reported, so a job's count could go back, against P3 |
| Make every answer about a job wait, or fail | `job`, `jobs` and `status` would be of no use just when nodes are away |
| Keep the tables in the state `RESTORING` until the report | Cancels, merges and rebuilds rest on a shard and its tables being published together |

The simulation found two faults in the first version. The units were in the header, which every checkpoint copies deeply. And the census kept proposing the job's end,
which was refused, so that the report never got its turn.

**Cost.** A table opens one catalog write later, which many units share, and its record is changed once more. A job with failed tables now also waits for the nodes of an unreported shard.
The catalog has new optional fields, a new kind of record and a new command; an earlier release's log replays as before.

**Tests.** `coordinator/report_test.go`. It replaces two tests of the waits, which are gone.
