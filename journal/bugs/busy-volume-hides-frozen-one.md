# A busy volume hid a frozen one

- **Found by** an independent tester of disk faults.
- **How it showed.** A follower's `data/` was a volume of its own, and froze under small writes. `node maintain` called the other follower safe to stop, and stopping it ended the shard's writes, in 3 runs of 3.
- **Cause.** A disk counted as unresponsive, and later frozen, only while no write or sync of the whole process finished. The log's volume kept finishing them.
- **Fix.** Finished writes are counted for each volume, and a waiting test write is judged by the count of its own (`storage/engine/watch.go`). That covers `log/`, `packs/` and `checkpoints/` too.
- **A regression, found by an independent test of the fix.** A node with a frozen `packs/` then counted as away, yet kept its leaderships, since its own writes went on. Its shards had no known leader, were not repaired, and a rename hung.
  A node that calls its disk frozen now also counts as stalled among its peers, and so gives its leaderships up.
- **Cost.** A volume that finishes nothing for 20 s now makes the whole node `frozen`, even if it is `packs/` and no request needs it.
- **Tests.** `TestEachVolumeIsJudgedByItsOwnAnswers` and `TestALeaderWhoseOwnerFindsTheDiskFrozenIsReplaced`.
