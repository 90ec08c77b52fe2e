# A burst of large values took a node's memory far past its budget

- **Found by** the measurements of [the budget itself](../cluster/admission.md).
- **How it showed.** With a budget of 128 MiB, 512 gets of 16 MiB values took a node to 1,327 MiB, if the table's recent replies had been small. 128 writers took one to 2,212 MiB.
  Nodes that were told that they had 512 MiB reached 850 MiB under 64 writers with short deadlines.
- **Cause, for reads.** A read sets aside a prediction, since a value's size is known only once it is in memory. Nothing but the count of calls bounded the reads whose predictions were too low.
- **Fix, for reads.** Only as many reads fetch at once as would fill three budgets with the largest values: 3 to 24. A read keeps its place until its reply is counted or dropped.
  A node that forwards a read refuses a reply that is over a mebibyte past its room, and asks again with room for any. The same burst now peaks at 946 MiB, and at 350 MiB on a node of 512 MiB, with the engine's caches and the garbage collector's slack.
- **Cause, for writes.** The budget counts a write once, and only until its client gives up. Raft's queues then held it, within limits of 576 MiB in all, whatever the node's memory. And a value is copied many times.
- **Fix, for writes, in part.** Raft's limits now shrink with the memory below 8 GiB, to 34 MiB each. That bounds a stall, and gains little in this burst: nodes of 512 MiB peaked at 784 MiB instead of 850, and nodes of 1 GiB at 794 MiB.
  Limits of 18 MiB gave 650 MiB, but one waiting write would then shut out every other shard's.
- **What was left,** and is [fixed now](../cluster/large-writes.md). One writer alone, with one 16 MiB put at a time, takes a node of 512 MiB to 420 MiB, and one with no limit to 800 MiB. Heap profiles put most of that in Pebble: each batch, flush and compaction,
  of the log and of the data, holds several copies of a value. Admitting fewer writes cannot remove those. Keeping large values out of the log's database and out of data blocks would, and changes the disk's format.
- **Rejected.** Holding a write's room until it commits, whatever its client does: one stalled shard would hold the node's budget for seconds. Counting a write four times: a small node would take one write of 5 MiB at a time.
- **Cost.** Reads that miss the cache are at most 3 to 24 deep, so a disk that takes 1 ms serves 3,000 to 24,000 a second, and reads that hang on a disk hold up those that the cache could serve.
  A forwarded read of an unexpectedly large value is done twice. A node with under 8 GiB refuses writes sooner while a shard is stalled.
- **Tests.** `TestABurstOfLargeReadsStaysWithinTheBudget`, `TestLargeReadsLeaveAFetchForSmallOnes` and `TestAForwardedReplyPastItsRoomIsNotReceived` in `rpc`, and `TestASmallHostKeepsFewLargeProposalsWaiting` in `replication`.
  `TestABurstOfLargeWritesStaysNearTheBudget` in `test/e2e`.

The figures are from single runs on a busy shared machine. The small nodes were builds that took their memory limit from a setting, so that their peaks could pass it.
