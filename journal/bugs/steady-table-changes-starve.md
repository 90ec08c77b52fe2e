# A steady flow of table changes starved drops, renames, restores and backups

**Found by** an independent test of the clients, on real processes with no fault.

**How it showed.** At 200 drops a second none was acknowledged, and the waiting calls then stalled the coordinator. While clients created tables, a small restore never ended. While they renamed tables, a backup took no cut.

**Cause.** Each change gave its shard a new order, and only the latest order can be completed. The batching of bug-steady-creates-never-return.md covered only creates, and left their shard no rest for a merge. A cut stopped new renames, but did not wait for those under way.

**Fix.** All table changes begin in rounds (`coordinator/decide/rounds.go`), which replace that batching. A round ends once its shards are at rest and the balancer has seen them so, or after 5 s. A cut waits for the round to end. Calls that wait for a round are not woken by catalog entries. Gens, fences and the rule for acknowledging are unchanged.

Counting each fence by its own gen was rejected on paper: the shard would still never be at rest for a merge.

**A regression, found by an independent test of the fix.** A shard on two full disks serves but cannot commit its orders, so one create a second made every round, and so every rename elsewhere, last 5 s.
A round no longer waits for a shard most of whose disks are in trouble (`TestAShardOnFullDisksDelaysNoRound`); a fast flow of changes can starve such a shard as before. Excusing any shard that had outlasted a round was rejected: one slow election would bring the starvation back for good.

**Cost.** A change, a cut or the start of a restore may wait for one round: up to 5 s if a shard of that round serves but cannot carry out its order. At 200 drops a second the median drop took 29 ms, in one run on a busy machine.

**Tests.** `test/simulation/steady_changes_test.go`, and `TestACutIsTakenWhileTablesAreBeingRenamed`.
