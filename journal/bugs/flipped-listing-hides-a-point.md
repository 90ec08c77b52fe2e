# One wrong bit in a listing hid a recovery point

**Found by** an independent test of clients and stores.

**How it showed.** One answer to a listing had a wrong bit in a middle point's name. `restore --as-of` took the point before, and `backups copy` succeeded without the point.

**Cause.** No checksum covers a listing, and the history confirms only the newest point.

**Fix.** To choose a point, and at a copy's source, the points are listed twice. Where the two differ, the store is asked for the root.

**Cost.** One more listing for each such look.

**Test.** `TestAWrongBitInAListingHidesNoPoint`.
