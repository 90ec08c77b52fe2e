# An empty cluster replaced partial points

**Found by** an independent test of recovery points.

**How it showed.** All of a lost cluster's points were partial. A new cluster's backup was accepted, and the prune deleted them.

**Cause.** The check passed over partial points, although a whole point displaces them in prunes and restores.

**Fix.** A repository has one owner, whatever its points hold. [One history](../restore/one-history.md) has the design and its costs.

**Test.** `TestOnlyARestoreOfTheNewestPointPassesARepositoryOn`, `TestRestoringAPartialPointTakesNoRepositoryOver`.
