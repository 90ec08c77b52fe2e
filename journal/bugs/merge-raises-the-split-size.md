# A merge with a new table's shard undid `--shard-size`

- **Found by** a test of standing backups, which was then reordered to avoid it.
- **How it showed.** A shard that had been restored with a small `--shard-size` did not split for three minutes of writes.
- **Cause.** A new table's empty shard is merged into its neighbour, and a merge kept the larger of the two split sizes: the default. Both halves of each later split inherited it.
- **Fix.** After a split or merge, a shard takes the split size of its largest table, by the sizes that were restored. A merge that only lowers the count of shards still raises it, so that it is not undone.
- **Rejected.** Keeping the smaller size, or that of the larger shard. A created table would then keep a neighbour's tiny size for ever, and a terabyte of it would make 300,000 shards.
- **Cost.** It begins with cluster version 5, and adds a field to the record of a merge. Once that table's job is among those that the catalog has forgotten, the earlier rule holds.
- **Tests.** `TestAShardsSplitSizeFollowsItsLargestTable`. `TestEveryKeptPointOfAStandingBackupRestoresExactly` has its first order again.
