# A former owner claimed a copy by an old restore

**Found by** a second independent test of the fixes to repositories.

**How it showed.** A rehearsal that `backups copy --take-over` had ousted claimed another copy with a plain backup, or the same repository if its first job had been cancelled. A prune then deleted the only rightful point. A replaced cluster likewise claimed a copy that lagged at the point which it had once restored.

**Cause.** A restore's right to claim is never used up, and a cluster counted as new wherever the history's terms did not name it.

**Fix.** Rejected terms name their clusters, which count as former owners. A cluster that knows it has been replaced claims nothing by a restore, until it has taken back every repository that it lost.

**A failed fix.** The [first record of a return](former-owner-for-good.md) kept one mark for all repositories, so taking any one back cleared it. The mark is gone, and the records of all URLs are asked.

**Cost.** Such a cluster needs `--take-over` after restoring from an unrelated repository, too.

**Tests.** `TestAnOustedClusterClaimsNoCopy`, `TestAFormerOwnerClaimsNoCopyFromBeforeItsTime`.
