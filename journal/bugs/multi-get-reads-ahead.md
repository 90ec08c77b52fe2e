# A multi-get made a node call its sound data damaged

- **Found by** an independent test of clients, with six or more keys in a restored file that was not cached.
- **How it showed.** The leader logged a checksum mismatch, gave up the lead, and had its replica replaced.
- **Cause.** A get leaves the data blocks out of the 512 KiB that Pebble reads before an index, which is safe only for an iterator that never reads ahead.
  A multi-get used one such iterator for all its keys. Its fourth read-ahead has that very length, and came back as zeros.
- **Fix.** Each key gets a clone of one iterator, which shows the same moment. Both kinds of get share the function that seeks once and closes.
- **Rejected.** An unmarked iterator, which would read 512 KiB for each cold index, and up to 1 MiB ahead between keys.
- **Cost.** One clone for each key, about 2 µs. Large multi-gets of cached keys took [38 to 56% longer](../testing/cost-of-the-fixes.md), mostly for that, until [cached keys shared a clone](../cluster/write-path.md#multi-gets).
- **Test.** `TestAGetOfManyNeighbouringKeysMeetsNoDamage`.
