# `recover --shard` never ended for a disk from before a split and a merge

**Found by** an independent test of the fix in bug-disk-from-before-a-merge.md.

**How it showed.** A shard split, and its right half merged with the next shard. Two disks were lost and the third was put back from before both. It had every table whole, but none served again.

**Cause.** A survivor took back only halves that ended within its own keys, and waited for any other to serve. That one waited for the survivor to let go of its first keys.

**Fix.** The survivor takes back a half that has grown too, and then gathers the rest of its keys from remnants, as it does after a merge of its own.
A half that is still inside its parent now reports the keys that its node lacks, and counts as a copy only if no table has any.

**Cost.** None.

**Tests.** `TestAHalfThatHasGrownIsTakenBackOnlyWithAllItsTables`, and `TestALastCopyFromBeforeASplitAndAMerge` on real processes.
