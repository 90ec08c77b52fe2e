# Discarding a drill's writes deleted the cluster's own tables

- **Found by** an independent test that followed the manual, before any release had it.
- **How it showed.** `restore --follow --replace --discard-writes` made the cluster equal to the repository. So it deleted, unnamed, the tables that a standby served beside it, or that the backups had always left out.
- **Fix.** With that flag, a table stays open and untouched if it was not restored from the repository under its name, no backup to there has selected it, and the newest point lacks it. So a table that a drill has created stays too.
- **Rejected.** Refusing, with the tables' names. The way on would be `--tables`, and a standby of only some tables takes no repository over.
- **Test.** `TestDiscardingADrillsWritesDeletesNoTableOfTheClustersOwn`.
