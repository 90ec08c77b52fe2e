# One bad sector stopped every copy

**Found by** an independent test of the change that made copies read their destination.

**How it showed.** One old data file of the destination gave an I/O error. Each copy failed there, mended nothing, and brought no newer point.

**Cause.** The error counted as trouble with the store, which ends a copy, and not as damage to one object.

**Fix.** A lasting I/O error in reading an open file is damage, at the source and in prunes too. The copy keeps the pieces that it can still read, since they may be the last sound ones, and takes the others from the source.

**Cost.** Each such file delays a copy by about 15 s of retries.

**Test.** `TestABadSectorIsDamageLikeAnyOther`.
