# The guard against old disks left out orders from before `upgrade finish`

**Found by** running the cases of [whole-group-misses-an-order](whole-group-misses-an-order.md) on a cluster that the fourth release had made.

**How it showed.** The fourth release merged, split or renamed between the nodes' snapshots and the coordinators'. On the new release, before the finish and after it,
a missed merge erased 120 of 651 keys from all three disks, a missed split left two groups serving one key, and a missed rename sent 50,000 writes to the wrong table.

**Cause.** `done_gen` was recorded only from cluster version 5, since the fourth release refuses a checkpoint with a field that it does not know.

**Fix.**

| The order is known from | Guard |
|---|---|
| A command that the new release applied, or replayed from the old one's log | `done_gen`, now at any version. Until the finish, a checkpoint has it in an appendix after the point where the old release stops reading |
| An old checkpoint, and is a split or merge | A replica below its record's gen is also behind if it ends neither where the record does, nor where the record's own order would leave it |
| An old checkpoint, and is a drop or rename | The catalog remembers that checkpoint's revision. A node that starts afterwards asks again about any name that a client learned before it |

| Rejected | Why |
|---|---|
| Take each old record's gen for its `done_gen` | A restored shard that never had an order is below its record's gen, and would count as old |
| Fence every shard again at the finish | A commit in each of a million shards, and no help before the finish |
| Have running nodes drop their old names too | All look-ups would reach the leader at once. A disk goes back only between runs |

**A second bug, found on the way.** A `recover --shard` before the finish stored `recovered_gen`, in the belief that the fourth release passes it on unread. It does not: after the next checkpoint, its coordinators could not start, so there was no way back. The appendix holds that field too.

**Cost.** Before the finish, a shard that missed only fences waits for `recover --shard` or the finish, since no command of version 4 orders them again. An idle client's name from before the upgrade costs one look-up, and needs the catalog.
An independent test showed such a client refused during an outage of the catalog. That stays: the node has the same inputs as one whose disk missed a rename, where serving would write to the wrong table.

**Not covered, by reading.** A shard that missed a drop from an old checkpoint keeps the table's pairs, out of any client's reach. [Two more gaps](gaps-in-the-guard-against-old-disks.md) have been closed.
Ends are not compared in a catalog that the first two releases rebuilt, where they may differ by right.

**Tests.** `TestAShardThatMissedAMergeOfTheFourthReleaseWaitsToBeRecovered`, `TestAShardThatMissedARenameOfTheFourthReleaseTakesNoWritesForTheNewTable`, `TestTheFourthReleaseReadsACheckpointFromAfterARecoveryInMidUpgrade`,
`TestACheckpointKeepsTheGuardsGensInMidUpgrade`, `TestOnlyAnEndThatNoOrderExplainsShowsAMissedReshaping`.
