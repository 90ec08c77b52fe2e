# An export from disk called a table whole that lacked acknowledged writes

**Found by** a review of the documented limits, and reproduced by an independent test.

**How it showed.** A node was stopped before a put. Given only its folder, `export --from-disk` listed the table as `whole`, printed the old value and exited with 0.

**Cause.** The export asked only whether some copy covered the keys.

**Fix.** A copy counts only if the folders hold a majority of its shard's voters whose logs are no later than its own, as in a Raft election. That must hold for the stored voters and for
each later set in the log. Remnants and empty or broken replicas do not count, and two copies of one folder count once.

Counting a shard's replicas was the first idea. Reading the code showed three ways in which that is too little:

- A replica that has applied a split keeps the right half's later writes in another log, so it does not count for those keys.
- A frozen shard's later writes may be in its neighbour's log. It counts only if a majority of that neighbour shows no merge.
- A log's merge could take over a copy that was frozen for an earlier merge. It now checks the gen.

A freeze that is only logged is still not trusted: it may be a deposed leader's, and writes may have come before the real one. Another folder then supplies the keys, or the table is partial.

**Cost.** One folder of three needs `--allow-partial`. So may all three, after a crash amid a split or a change of members. No stored format changes.

**Not covered.** The replicas that `recover --shard` left behind still form a majority of the former voters.

**Tests.** `TestAnExportFromDiskNeedsAMajorityOfEachShard` and `TestACopyIsCurrentOnlyIfNoWriteCanBeElsewhere`. Splits and merges were not tried on real folders, and the check of the gen has no test.
