# `recover --shard` refused a last copy that had missed a split or merge

**Found by** a review of the promises against the manual.

**How it showed.** The node had every key, but under other bounds than the records'. `status` said that no whole copy was left, and advised dropping the tables.

**Cause.** A copy counted only if it ended where its record did.

**Fix.** A copy that reaches further counts, for its own shard and for those split off it, and they are recovered together. Once the survivor leads and has applied its whole log, its
shard takes back the neighbours that have no other copy. Keys that other shards serve are split off under an id that no record has, and so are deleted.
A survivor that missed a merge still has its frozen neighbour, and absorbs it.

The first idea was to widen the record in the salvage command itself. Going on alone commits the survivor's whole log, which may hold the split, and its right half would then have had no record.

**Tests.** `TestALastCopyThatMissedASplitAndADrop`, `TestASurvivorThatMissedASplitTakesTheRightHalfBack`, `TestASurvivorMakesUpForTheMergesThatItMissed`.

**Cost.** None elsewhere. This fix covered only one missed merge: see bug-survivor-missed-merges.md.

The node could still delete the unsplit replica: see bug-snapshot-deletes-right-halfs-last-copy.md.
