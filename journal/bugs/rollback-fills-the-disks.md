# A rollback of many tables filled the disks, and gave up half way

- **Found by** an independent test.
- **How it showed.** On disks at 59%, a rollback of forty tables passed its dry run, took them to 94%, and cancelled itself after about twenty.
- **Cause.** Room was checked for one wave at a time, by a guess, against 95%. Yet the files of all groups are staged first, and stay. Two jobs each counted the same room, too.
- **Fix.** The whole job must pass [the rule for patches](../restore/room-for-patches.md) before any table changes, and the dry run uses the same code. The room is then claimed. Each wave is checked again before its fence, and a job that has changed some tables waits for room.
- **Cost.** A job that does not fit waits 15 s, and compares up to twice more. Above 85%, a rollback of over a thousandth of a disk needs `--emergency`.
- **Tests.** `TestARollbackOfManyTablesDoesNotFillTheDisks`, `TestARollbackThatFitsNeitherWayChangesNothing`, `TestTwoRollbacksDoNotCountOnTheSameRoom`, `TestARollbackClosesNoTableOnceTheDisksHaveFilled`.
