# A shard did not split while its tables were steadily dropped

- **Found by** an independent test of [rounds of table changes](steady-table-changes-starve.md). The build before them had it too.
- **How it showed.** Clients dropped tables without a pause while another table of the same shard grew. The shard stayed whole past its split size, `shards` showed its old size, and `status` said nothing. On three real nodes, 128 MB with a split size of 96 MiB stayed whole for the 30 s that the drops went on.
- **Cause.** Each drop voided the measurement in progress, and finding the key to split at takes longer than a round.
- **Fix.** A drop only outdates a measurement, and has it repeated. Meanwhile the leader still reports one that found a middle, unless that key's table is gone. In the same run, the shard had split before the writes ended.
- **Not tried.** A round could wait while the leader measures, but then every drop would wait for a reading that yields to clients.
- **Cost.** A shard that was due to split may do so although a drop has just made it smaller. A half that is small is merged back.
- **Test.** `TestAShardSplitsWhileItsTablesAreSteadilyDropped` in `internal/node` drops tables during and after a real measurement, and fails without the fix. The simulation's test of that name had the voiding built into its model of a node. Its model now lets the measurement stand, so it shows only that the coordinator splits between rounds.
