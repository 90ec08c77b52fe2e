# An id that the fourth release had forgotten replaces tables again

**Found by** an independent test of the fixes to repeated commands.

**How it showed.** `restore --replace --id X` ran twice, when 1,000 later jobs had ended before `upgrade finish`.

**Cause.** The fourth release keeps nothing of a job that leaves the list, and a cluster at its version must store what it can read.

**Fix.** None is possible for such ids: nothing tells them from new ones, and refusing all would leave no way to replace those tables. The manual says so. Ids that leave the list later are kept as hashes.

**Cost.** None.

**Tests.** `TestARepeatedReplacementIsKnownOnceItsJobIsForgotten` covers the later ones.
