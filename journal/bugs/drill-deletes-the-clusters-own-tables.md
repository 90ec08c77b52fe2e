# Discarding a drill's writes deleted the cluster's own tables

- **Found by** an independent test that followed the manual, before any release had it.
- **How it showed.** `restore --follow --replace --discard-writes` made the cluster equal to the repository. So it deleted, unnamed, the tables that a standby served beside it, or that the backups had always left out.
- **Fix.** With that flag, a table stays open and untouched if it was not restored from the repository under its name, no backup to there has selected it, and the newest point lacks it. So a table that a drill has created stays too.
- **Gaps in that fix,** from the same test. Any restore counted, even one under a prefix. And the backups of a former owner selected every name for good; one now counts only for tables from before it ended, and not once the cluster has been a standby.
- **Rejected.** Refusing, with the tables' names. The way on would be `--tables`, and a standby of only some tables takes no repository over.
- **Tests.** `TestDiscardingADrillsWritesDeletesNoTableOfTheClustersOwn`, `TestAFormerOwnersBackupsDoNotClaimItsLaterTables`.
