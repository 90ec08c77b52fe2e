# With one node down, `verify` was silent for minutes

- **Found by** an independent reading of other systems' bug reports.
- **Cause.** Each shard was tried for 15 s of its own, three at a time, even for a node that was known to be away.
- **Fix.** Once a member's node has been away for those 15 s, its shards get one try, which still finds damage on the others.
- **Test.** `TestVerifyWaitsForAnAbsentNodeOnlyOnce` in `test/e2e`.
- **Cost.** None.
