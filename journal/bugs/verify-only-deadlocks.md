# A `--verify-only` job deadlocked if the leader changed during its plan

- **Found by** an independent test, with 400,000 tables on disks of 100 MiB.
- **How it showed.** The job paused for good with "the disks are too small", while its own shards held each disk at 85%.
- **Cause.** Nodes loaded while the plan was written, but such a job frees no shard until it is planned. A new leader found no room in which to place the rest.
- **Fix.** A job that only verifies has not `Begun` until it is planned, so nodes get no order for it. `MaySeal` stays, since a leader of the sixth release may have had shards loaded.
- **Cost.** Its loading no longer overlaps its plan, which took 1.2 s for those tables.
- **Test.** `TestAJobThatOnlyVerifiesTakesNoRoomUntilItIsPlanned` in `test/simulation`.
