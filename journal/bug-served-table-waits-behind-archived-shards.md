# A served table waits behind archived shards (open)

- **Found by** an independent test of stores.
- **How it shows.** Of 400 tables of one shard each, all but the last are archived. On three nodes that one opens after 79 s or more; with nothing archived it takes 6 s. It costs only time.
- **Cause.** The leader [defers](bug-archived-files-hold-up-other-tables.md) only the shards that a node has begun and been refused, so each round defers one window of downloads: 2 to 5 shards a second.
  Each round also asks again for every deferred table and then rests four times as long, so the pace falls as it goes.
- **What helps.** `job first` on the table opened it in 1 s.
- **Plan, not tried.** Once a shard is refused, also ask for the files of the shards that no node has begun, and ask again for the deferred tables on a schedule of their own.
- **Test.** `TestAServedTableWaitsFewRoundsBehindArchivedShards` in `e2e` is expected to fail. It counts the leader's rounds, and passes with `job first`.
