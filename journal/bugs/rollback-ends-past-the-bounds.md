# A rollback in place succeeded with 18 empty shards of 20

- **Found by** an independent test.
- **How it showed.** A rollback deleted 120 MB of bad inserts from a table of 6 MB, and succeeded before the emptied shards had merged.
- **Cause.** A job that had loaded nothing ended at its check, "since it has added no shard to be balanced". But a patch empties and fills shards.
- **Fix.** From cluster version 7 on, the census ends it, like any other restore. A shard that the patch has grown by a quarter is measured at once, as one that it has shrunk already was.
- **Cost.** The job, though not its tables, waits for the balancer.
- **Tests.** `TestARollbackThatEmptiesShardsEndsCompact`, `TestARollbackThatFillsAShardEndsWithItSplit`.
