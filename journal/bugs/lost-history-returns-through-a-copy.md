# A history that was lost and replaced returned through another copy

**Found by** restoring a test that the rewrite of ownership had removed. No release had the fault.

**How it showed.** A repository lost its entries, and `backups copy --take-over` from a vault set its later points aside. After a copy back, the vault still accepted those points from a third copy, and took one for its newest.

**Cause.** Only the list of points that are set aside told of that take-over, and copies do not pass it on.

**Fix.** The take-over also records their range as a replaced term.

**Tests.** `TestATakeOverOfALostHistoryIsPassedOn`.
