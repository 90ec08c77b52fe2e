# A pruned point was listed again, without its files

**Found by** a review of prunes that race.

**How it showed.** In a scripted test, a former leader stored a root after its successor's had been pruned.

**Cause.** A write that only needs its name to be free succeeds again after a deletion.

**Fix.** A prune leaves a tombstone for a root that may still arrive. A job that has released its hold never sends its root again. [Late requests](../restore/late-requests.md) has the design.

**Cost.** One empty object for each such point, which the earlier release ignores.

**Tests.** `TestAFormerLeaderBringsBackNoPrunedPoint`.
