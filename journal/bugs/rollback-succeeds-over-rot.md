# A rollback succeeded, and its table could not be read

- **Found by** an independent test. The sixth release listed it as a known issue.
- **How it showed.** With one bit flipped in all three copies of a restored file, `restore --replace` succeeded in 0.1 s and reported equal sums. `export` then never ended. `--wait tables` passed over such rot even in a shard that had changed, and so did the first comparison of a failback.
- **Cause.** The comparison skipped a file that was the backup's own, and any range that a standing backup knew to be unwritten. It counted their keys from the manifest. The last check read only the shards that the patch had written (9a468b46), and the promise had been narrowed to fit.
- **Fix.** A comparison for a patch reads every pair back, a few MiB at a time, as `verify` does: past the system's cache and the block cache. Only then does it compare them. A record that says "equal" still saves the download, but only if the sum that was read agrees. The last check covers every shard again.
  A leader's rot is repaired from another replica, and the comparison goes on there. A table with no whole copy is loaded beside the old one. Both happen before the switch, so no operator is needed and no later write is discarded.
  A switch is committed only after its comparison, and a new leader compares the other tables again, so nothing new is stored.
- **Cost.** [The time](../restore/rollback-reads-everything.md) follows the size of the tables or the range. Downloads, writes, room and the pause still follow the change.
- **Tests.** `TestWhateverAReplacementReportsOverRotIsWhole`, `TestARollbackBesideAStandingBackupFindsRot`, `TestARollbackReadsShardsThatDidNotDiffer`, `TestAFailbackOverRotOpensWholeTables`, `TestReadingBackSkipsNoPairAndTrustsNoRecord`. `TestARollbackThatLoadsSomeTablesChecksTheOthers` is as it was before 9a468b46.

A range of keys cannot be loaded beside its table, and a full cluster has no room for that. If such a table has no whole copy, the job ends with that reason, and changes nothing.
