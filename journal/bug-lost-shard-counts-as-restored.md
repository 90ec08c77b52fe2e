# A job counts a table whose shard was lost between its publishing and its report (open)

- **Found by** an independent test of [the record that reports tables](bug-job-counts-a-table-not-yet-stored.md). By reading, the code before it did the same.
- **How it shows.** A group is published while one shard's nodes are paused, and two of them return with empty disks. `restore --wait tables` says that every table is ready, while `tables` shows one as unavailable.
  A rebuild from a coordinator that missed the restore then discards the last copy, which never heard of the publishing.
- **Cause.** `restore/report.go` does not wait for a lost shard, so that its tables can be dropped or recovered.
- **Not tried.** Without that exception the job would wait, and the operator would have to cancel it or recover the shard first. Both ways out need testing, and `TestALostShardHoldsUpNoReport` demands the opposite.
- **Test.** `TestAJobDoesNotCountATableThatNoReplicaOfALostShardKnowsAsPublished` is expected to fail.
