# `job first` did not end a table's wait for a zone

- **Found by** an independent test. It was never released.
- **How it showed.** A zone went off, and the operator asked for the tables with `job first`. They opened after 49 s. With `--first` from the start, it took 4 s.
- **Cause.** [The wait](../restore/placing-once.md) left out shards by their own priority, but `job first` changes only that of shards that are still loading.
- **Fix.** The wait also matches the job's patterns against the tables that wait for the shard.
- **Rejected.** Giving sealed shards a new priority, which would change their stored records.
- **Cost.** While a zone is waited for in a job that has such patterns, a round matches the names of the tables whose shards it looks at, once each.
- **Test.** `TestAskingForATableFirstEndsItsWaitForAZone`.
