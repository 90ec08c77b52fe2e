# A standby's late replicas called a sound backup damaged

- **Found by** an independent test.
- **How it showed.** After a point had been applied, a late replica failed its check and was copied from its peers. If those were lost, 8 tables of 24 stayed unavailable for good, although the backup and the log had every pair.
- **Cause.** For a table within one shard, the leader sent the totals in the table's record as those to expect. Each patch rewrites them.
- **Fix.** The special case is gone. The totals are always the sum over the manifest's files, which never changes. The manifest's reader checks that sum against the table's entry, and the catalog still compares what was read back with the table's record before it opens.
- **Cost.** None.
- **Test.** `TestAStandbysLateReplicasLoadAfterAPointHasBeenApplied`.
