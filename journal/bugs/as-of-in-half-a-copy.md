# `--as-of` took an older point in half a copy

**Found by** the author of [histories](../restore/one-history.md), by reading.

**How it showed.** A copy was killed, and a backup then added a point at its destination. For any time that the copy had not reached, `--as-of` silently took the last point that it had brought. The same followed when a copy went on past a damaged point.

**Cause.** The history knew only the last point to expect, and any newer one satisfied that.

**Fix.** A copy records the range of the points that it is to bring. Backups and further copies pass the range on, and a copy that ends narrows it to what is still missing. A time in it needs `--point`.
Without a history, the object that names the awaited point now stays until that point arrives.

**Rejected.** Treating the range as filled while its last point is listed: a prune of that point would open it again.

**Cost.** One more entry for each copy that brings points.

**Tests.** `TestANewerPointHidesNoUnfinishedCopy`, `TestAPointThatACopyPassedOverLeavesAGap`.
