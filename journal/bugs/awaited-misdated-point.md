# A deleted misdated point blocked restores from a copy with no history

**Found by** an independent test of recovery points.

**How it showed.** A point dated 40 days ahead was copied, and then deleted on both sides. After further copies had succeeded, default restores still said to finish the copy.

**Cause.** The object that names an awaited point went only once a later id was listed.

**Fix.** A copy that ends deletes those for points that its source has pruned, or no longer expects and that are dated in the future. Ignoring such dates when reading was rejected: a slow clock would then hide half a copy.

**Test.** `TestAMisdatedPointThatWasDeletedIsAwaitedNoLonger`.
