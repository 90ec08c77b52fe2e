# A shard does not split while its tables are steadily dropped (open)

- **Found by** an independent test of [rounds of table changes](bug-steady-table-changes-starve.md). The build before them has it too.
- **How it shows.** Clients create and drop scratch tables without a pause, while another created table grows. Their shard stays whole past its split size, `shards` shows its old size, and `status` says nothing. It splits a second after the drops stop.
- **Cause.** Each drop voids the measurement in progress, and finding the key to split at takes longer than a round.
- **Not tried.** A round could wait while the leader measures, but then every drop would wait for a reading that yields to clients. Better, a drop could leave a measurement standing as an upper bound, and only mark it for repeating.
- **Test.** `TestAShardSplitsWhileItsTablesAreSteadilyDropped` is expected to fail.
