# A failback deleted tables of the cluster's own

- **Found by** independent tests.
- **How it showed.** `restore --follow --replace --discard-writes` deleted, unnamed, a table that was in no backup, if it was created before `upgrade finish`. Without that flag it deleted any table of the cluster's own, once a backup of the frozen cluster had it.
- **Cause.** A table counted as backed up if its date was before a backup's end, and a missing date is before all. Without the flag, every table counted as the repository's.
- **Fix.** A table that the newest point lacks goes only if it was restored from that repository, or, where writes are checked, the cluster's last point there has its id. The command names those that go and those that stay.
- **Cost.** With `--discard-writes`, a table that the other cluster has dropped stays, until an operator drops it. The command reads up to two more lists of tables.
- **Test.** `TestAFailbackRemovesOnlyTablesOfTheRepositoryAndNamesThem`.
