# A job counted a table whose shard was lost between its publishing and its report

- **Found by** an independent test of [the record that reports tables](job-counts-a-table-not-yet-stored.md). By reading, the code before it did the same.
- **How it showed.** A group was published while one shard's nodes were paused, and two of them returned with empty disks. `restore --wait tables` said that every table was ready, while `tables` showed one as unavailable.
  A rebuild from a coordinator that missed the restore then discarded the last copy, which never heard of the publishing.
- **Cause.** `coordinator/restore/report.go` did not wait for a lost shard, since only a table that was open could be dropped.
- **Fix.** A lost shard holds up its own unit's report, and no other. The job names it, and pauses once it has nothing else to load. There are two ways out.
  After `recover --shard` the only voter's word is enough for the report. After a cancel, an unreported table can be dropped, which takes it and its unit's groups out of the job's counts.
- **Rejected on paper.** Loading the unit again, or deleting it at a cancel: a rebuilt catalog may know as unreported a unit that clients have written to. For the same reason, what a drop leaves of a group opens.
  A drop without a cancel: the job could then succeed without that table.
- **A first version** looked for the lost shard in every unreported unit at each status call. `TestWorkDoesNotGrowWithShards` caught that; it now starts from the shards that are lost.
- **Cost.** The sound tables of the group wait for the operator too. A drop's command has a new optional field, so that an earlier release's log replays as before.
- **Tests.** `TestAJobDoesNotCountATableThatNoReplicaOfALostShardKnowsAsPublished` and its neighbours in `coordinator/report_test.go`.
  `TestALostShardHoldsUpNoReport` demanded the bug, so that the table could be recovered or dropped. Three tests replace it: one for each of those ways, and one for the other units.
