# Two clusters' points alternated

**Found by** an independent test of recovery points.

**How it showed.** A returning cluster was restored from its replacement's points. Both standing backups then ran, and restores gave either's data.

**Cause.** One restore excused all of the other cluster's points for ever.

**Fix.** A former owner regains a repository only by `--take-over`. [One history](../restore/one-history.md) has the design and its costs.

**Test.** `TestAReplacedClusterAddsNoMorePoints`.
