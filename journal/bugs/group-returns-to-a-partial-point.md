# A rollback to a partial point changed only part of a group

- **Found by** an independent test's reading of the code, and then reproduced.
- **How it showed.** A point lacked one table of a tenant, which was being restored then. `restore --replace --group-by /` took the tenant's other tables back, left that one at the present, and succeeded. Only a line of the summary said that the backup was partial.
- **Cause.** Groups are made of the backup's tables, so one that the backup lacks was in none.
- **Fix.** A replacement is refused if the backup lacks a selected table of one of its groups. If the backup does not name all that it lacks, any live table that it does not have counts. Naming the other tables with `--tables` is the operator's consent.
- **Test.** `TestAGroupDoesNotReturnToAPointThatHasOnlyPartOfIt`.
