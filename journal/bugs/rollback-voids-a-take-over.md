# A rollback voided a promotion's take-over

- **Found by** an independent test.
- **How it showed.** After `job promote --now`, a rollback of all tables had the next backup refused, while the replaced cluster went on adding points. After a failback, `--as-of` then gave that cluster's data.
- **Cause.** The right to take over needs a table that the promotion opened, and a rollback puts its own job's number on a table. The guard of `--as-of` rested on that right.
- **Fix.** The guard no longer asks about tables or the right. A table that is rolled back in place counts by its id. One that is swapped counts if it comes from the same repository, and no restore since the promotion has made tables anew.
- **Cost.** Nothing records which table a swap has replaced. So if all were swapped from another backup, or after such a restore, the backup is refused and needs `--take-over`.
- **Tests.** `TestARollbackLeavesAPromotionAsItIs`, `TestARollbackRevivesNoPromotionWhoseTablesWereDropped`.
