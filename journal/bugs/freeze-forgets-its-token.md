# `freeze` failed after its wait, beside an application that created and dropped tables

- **Found by** an independent test.
- **How it showed.** It waited for a standing backup to catch up, and then said that its outcome was unknown, with the cluster still taking writes.
- **Cause.** The catalog keeps 4,096 answers, and the leader followed the command's token only after that wait.
- **Fix.** It follows the token from the start of the call.
- **Cost.** None.
- **Test.** `TestAFreezeOutlastsManyOtherCommandsWhileItsBackupCatchesUp`.
