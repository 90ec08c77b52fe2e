# A cluster on snapshots of its disks added stale points

**Found by** an independent test of recovery points.

**How it showed.** The copy resumed the standing backup in its catalog. 7 of the next 13 points were stale.

**Cause.** A point with the cluster's own id was always taken for its own.

**Fix.** The catalog records each entry of the history before it is stored. A cluster that does not remember the last one is not the owner. [One history](../restore/one-history.md) has the design and its costs.

**Test.** `TestACopyOfAClustersDisksIsAnotherCluster`.
