# A point of a replaced history took the place of the last sound one

**Found by** `TestNoMixOfCommandsGivesAStalePoint`, in its first run. No release had the bug.

**How it showed.** After `backups copy --take-over`, the newest point rotted. A prune kept a point of the losing cluster as the one before it, and deleted the right one.

**Cause.** Two wrong guesses left losing points in the history. Those older than all of the source's were taken for its predecessors. And the two histories counted as shared up to their greatest common id, which one misdated point puts in the future.

**Fix.** All of the destination's own points since the histories parted are set aside. Each term records its newest point, and one that ended with a misdated point does not count.

**Cost.** After a take-over between unrelated repositories, the destination's earlier points need `--point`, and are not copied on.

**Test.** `TestNoPointOfALosingHistoryReplacesASharedOne`.
