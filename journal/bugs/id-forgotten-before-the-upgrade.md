# An id that the fourth release had forgotten replaces tables again

**Found by** an independent test of the fixes to repeated commands.

**How it showed.** `restore --replace --id X` ran twice, when 1,000 later jobs had ended before `upgrade finish`.

**Cause.** The fourth release keeps nothing of a job that leaves the list, and a cluster at its version must store what it can read.

**Fix.** Nothing tells such ids from new ones, and refusing all would leave no way to replace those tables. So at first the manual only said so.
Now a replacement of a table whose job was forgotten before [the migration](../cluster/one-migration.md) needs `--keep-old`, with which a repeat discards nothing. Ids that leave the list later are kept as hashes.

**Not covered.** A repeat of such a job, with its id, over a table that a later job has restored since. Refusing that would mean `--keep-old` for every replacement, for good.

**Tests.** `TestATableOfAJobThatTheFourthReleaseForgotIsReplacedOnlyWithKeepOld`, `TestOnlyJobsFromBeforeTheMigrationMayLackMarks`, and `TestARepeatedReplacementIsKnownOnceItsJobIsForgotten` for the later ones.
