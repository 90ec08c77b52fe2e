# Tables of the same names let an empty cluster take a repository

**Found by** an independent test of recovery points.

**How it showed.** A new cluster restored a small backup that only declared the tables. Its scheduled backup succeeded, and the prune deleted the only point with data.

**Cause.** Any restored table with the right name counted as a restore of the repository.

**Fix.** Names no longer count. A new cluster must have restored the newest point itself. [One history](../restore/one-history.md) has the design and its costs.

**Test.** `TestOnlyARestoreOfTheNewestPointPassesARepositoryOn`.
