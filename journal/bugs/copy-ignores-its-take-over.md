# A copy ignored `--take-over` where the destination was ahead

**Found by** an independent test of the first version of [histories](../restore/one-history.md).

**How it showed.** A rehearsal had added to the offsite copy. The copy that was to undo that succeeded, and changed nothing.

**Cause.** A history that had grown from the source's was left alone before the flag was looked at.

**Fix.** The flag replaces any history that differs. A cluster whose points were set aside counts as a former owner.

**Test.** `TestACopyTakesOverAHistoryThatHasGrownFromItsOwn`.
