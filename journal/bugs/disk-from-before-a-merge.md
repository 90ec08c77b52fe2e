# A disk from before a merge counted as no copy

**Found by** a review of the fixes against the promises.

**How it showed.** Two disks of a merged shard were lost, and the third was put back from before the merge. It had both shards whole, but deleted the right one as it started, and `status` said that no whole copy was left.

**Cause.** A survivor made up only for merges whose right shard it had frozen. Any other replica without a record was deleted.

**Fix.** A node keeps, as a remnant, any keys of a record whose replica it has with narrower bounds. Once the survivor has applied its whole log, it becomes a remnant too, and is revived from them all.
Keys that the node lacks must belong to no table. The catalog checks that before it offers the copy, and the node again, against the fences in its order.
If the merge was committed but not finished, the survivor refuses it, and the two shards are recovered apart.

Freezing each neighbour by force and absorbing it was rejected on paper. Each step needs a gen below the order's, and merges that ran side by side have not used enough.

**Cost.** Such a remnant takes up space until its shard is repaired.

**Tests.** `internal/node/missed_merge_test.go`, and `TestALastCopyFromBeforeAMerge` on real processes.
