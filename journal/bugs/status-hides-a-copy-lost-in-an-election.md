# `status` said that nothing was wrong while a shard that had lost a copy elected a leader

- **Found by** an independent test.
- **How it showed.** A script replaced the next disk in that second, as the manual allows, and the shard lost its majority.
- **Cause.** Lost copies were counted only for shards that served, and a shard counted as stopped only after an election's time.
- **Fix.** An electing shard is short of a copy by the same rule as a serving one. Every other state already has a problem of its own.
- **Cost.** None.
- **Test.** `TestStatusNamesALostCopyWhileItsShardElects`.
