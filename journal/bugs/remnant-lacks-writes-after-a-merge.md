# A remnant lacked the writes that followed a merge which its node had only logged

**Found by** reading. A first test passed, because its node had applied the merge.

**How it showed.** A node logged a merge and a write to the absorbed keys, and lost power before the merge was durable. The shard then split, its left half was dropped or moved, and the right half
lost its other disks. `recover --shard` served the value from before a write that the last copy had received. The test cuts the power at the sync that would make the merge durable.

**Cause.** The write was in the left shard's log, and its key in the frozen right one. Each remnant took writes only from its own log.

**Fix.** When a log is removed, its merges are followed too, and each write to a neighbour's keys is stored under the gen at which that neighbour froze. A remnant of that gen applies them when it is revived.
So either replica may go first, and a later remnant of the same keys never gets them. They are deleted once the node has no remnant and no frozen replica.

Making both remnants in one write was rejected on paper: a snapshot can evict the right one while the left still runs.

**Cost.** One more kind of key in the log database. A replica that is deleted beside a frozen one or a remnant reads the end of its log first.

**Test.** `TestARemnantHasTheWritesThatFollowedAMergeWhichWasOnlyLogged`.

## The remnant could be revived too early

- **How it showed.** `TestARemnantHasTheWritesThatFollowedAMergeWhichWasOnlyLogged` lost its write once, on starved cores. It passed 194 runs of 194 otherwise.
- **Cause.** The two replicas are deleted independently. The frozen one became the remnant first, and `recover --shard` revived it while the left one's log, which held the write, had yet to be read.
  That takes a recovery just after the node starts, or a deletion that is held up.
- **Fix.** A remnant is not revived while the node is about to delete any sound replica.
- **Check.** With `retire` made to put off the deletion of shard 1 for the first 3 s of each start, the test failed 6 runs of 6 before the fix and none of 6 after.
  That test meets this case only by chance. `TestARemnantIsNotRevivedBeforeTheLogWithItsWritesIsRead` orders the two deletions, and failed 3 runs of 3 without the fix.
