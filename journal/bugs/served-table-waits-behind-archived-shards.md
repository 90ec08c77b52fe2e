# A served table waited behind archived shards

- **Found by** an independent test of stores.
- **How it showed.** Of 400 tables of one shard each, all but the last were archived. On three nodes that one opened after 79 s or more. It cost only time.
- **Cause.** The leader [deferred](archived-files-hold-up-other-tables.md) only the shards that a node had begun and been refused, so each round deferred one window of downloads: 2 to 5 shards a second.
  Each round also asked again for every deferred table and then rested four times as long, so the pace fell as it went.
- **Fix.** Once it has deferred a shard, the leader asks for the files of the next ones in loading order, in batches that double while at least half of each is refused.
  Asking again for deferred tables has a schedule of its own. The table now opens after 3 rounds, and the whole test takes about 3 s.
- **Found on the way.** One file that always failed with another error, such as a 500, ended each search for a served table and each round of questions, so it could hide the tables after it for good.
  A round now ends early only after 64 such failures. And a deferral that came too late for its shard replaced the job's reason with the catalog's refusal; it is now ignored.
- **Rejected.** Asking for every file of the job at the first refusal doubles the requests of a restore that has one archived file.
- **Cost.** The leader reads one byte of each file of some sound shards: at most about twice as many shards as it defers. Sound restores send nothing more.
- **Left.** Where under half of the shards are refused, the leader looks only a little ahead, and the nodes find the rest as they load the others.
- **Tests.** `TestAServedTableWaitsFewRoundsBehindArchivedShards` in `test/e2e`, and `TestAFileThatAlwaysFailsHidesNoServedTable` in `manifest`.
