# A copy that could not keep up with the writes waited in silence

**Found by** reading, after [the work on slow members](../cluster/slow-members.md#copies).

**How it showed.** Clients wrote 100 kB/s to a shard, and its new node's link carried 30. The drain said only that a replica was left.

**Cause.** The snapshot arrived, and the new member then fell ever further behind in the log. A copy was named only after two snapshots had been outrun, each by up to 2 GiB of log.

**Fix.** The leader measures every 10 s how much log a member lacks after its snapshot. Once that has grown twice in a row, `status` and `node drain` name the cause. The copy then counts as stuck, so it goes to another node if there is one, and it ends by itself once the writes slow down.

**Not done.** With no other node, only slowing the clients to that link's speed could end the copy. The shard would then run at that speed for good, or have a voter that is always behind. That is worse than a drain that waits and says why.
A first snapshot that is still arriving is not judged: it makes progress, and may be slow only by `repair limit`.

**Cost.** One pass over a log's index every 10 s, for each member that is being filled.

**Tests.** `TestACopyThatCannotKeepUpWithTheWritesSaysSoUntilItCan`, `TestACopyThatCannotKeepUpWithTheWritesGoesToAnotherNode`.
