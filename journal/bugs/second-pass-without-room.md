# A second pass without room never paused

**Found by** an independent test of restores.

**How it showed.** The job showed 7 s left for ever, and a sound node was called failing.

**Cause.** Only replicas of loading shards were moved for lack of room, or named as having no place. The refused snapshots were charged to the node.

**Fix.** Late replicas of sealed shards follow the same rule, and are not charged. The first fix left the job running, since a pause also needed the node to report trouble, which it does not while it waits for snapshots.

**Cost.** None.

**Tests.** `TestASecondPassWithoutRoomMovesOrSaysWhy`.
