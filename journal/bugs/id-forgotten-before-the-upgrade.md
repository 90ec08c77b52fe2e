# An id that the fourth release had forgotten replaces tables again

**Found by** an independent test of the fixes to repeated commands.

**How it showed.** `restore --replace --id X` ran twice, when 1,000 later jobs had ended before `upgrade finish`.

**Cause.** The fourth release keeps nothing of a job that leaves the list, and a cluster at its version must store what it can read.

**Fix.** Nothing tells such ids from new ones, and refusing all would leave no way to replace those tables. So at first the manual only said so.
A first fix asked for `--keep-old` if the table's own job was forgotten. That missed a table which a later job had restored since, and a repeat with that flag still took the live table back.
Now, if jobs were missing at [the migration](../cluster/one-migration.md), every replacement needs an id that ends in a hash of the cluster's id. No earlier release showed that, so no forgotten job had it. Ids that leave the list later are kept as hashes.

**Tests.** `TestAReplacementNeedsAnIDThatTheFourthReleaseCannotHaveForgotten`, `TestOnlyJobsThatWereForgottenBeforeTheMigrationMayLackMarks`, and `TestARepeatedReplacementIsKnownOnceItsJobIsForgotten` for the later ones.
