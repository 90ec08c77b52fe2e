# A replacement stayed invisible after an upgrade

**Found by** an independent test of upgrades.

**How it showed.** Its old table had been dropped under the fourth release. Waits, exports and backups went on without it.

**Cause.** A name passed on only as it was freed.

**Fix.** Raising the cluster version passes on those that are free.

**Cost.** None.

**Tests.** `TestAnUpgradeNamesAReplacementWhoseOldTableIsGone`.
