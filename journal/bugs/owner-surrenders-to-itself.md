# A cluster gave its repository up to itself at `upgrade finish`

**Found by** an independent test of [histories](../restore/one-history.md).

**How it showed.** A standing backup was storing a root across `upgrade finish`, and another job added a point. All later backups were refused as those of a replaced cluster.

**Cause.** The first job still took the cluster to be upgrading, and so any history to be another's.

**Fix.** A term that the cluster has begun itself shows that the upgrade has finished.

**Test.** `TestAnAttemptFromBeforeTheUpgradeEndedSurrendersNothing`.
