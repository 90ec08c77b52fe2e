# After a missed split, `recover --shard` left two halves waiting for each other

**Found by** an independent test of recovery.

**How it showed.** The left half's last copy had missed the split, and the right half had one current copy. Neither served, and `recover --shard` said that neither had lost its majority.

**Cause.** The right half counted as a voter the replica that waited for its parent to split. The parent would not give up those keys until the right half served.

**Fix.** A replica that waits for a lost or salvaged parent is no voter. The right half is then lost too, and is rebuilt from a copy of its own in preference to its parent's.

**Test.** `TestAHalfDoesNotCountOnTheSplitOfALostParent`.

**Cost.** None.
