# Values of 16 MiB got nodes of 512 MiB killed (in part)

- **Found by** an independent test, in real memory cgroups. The sixth release has it too.
- **How it showed.** 24 clients put and read such values in 12 shards, while one of three nodes went and returned. The kernel killed a node in 6 runs of 6, three of them before any fault.
- **Causes,** from heap profiles at the peak:

| Holder | Each | How many at once | Now |
|---|---|---|---|
| A replica that applies an entry | 32 MiB | Every shard | One for each 512 MiB |
| A replica that reads its log to send | 16 to 32 MiB | 8 | One for each 256 MiB, and at least 2 |
| A compaction | 80 to 96 MiB | Half of the cores | At most one for each 512 MiB |
| Measuring a shard | 50 MiB | One or more | It encodes a value in pieces of 1 MiB |
| A snapshot that is sent | About 100 MiB | 3 | 2 |

- **Each step, on the reproduction:** with the first two, 2 runs of 2 still lost a node. So did 2 of 2 with the first four, though only while snapshots were sent. With all five, 1 run of 2 did. Nodes of 768 MiB passed their one run.
- **Still open.** Pebble's writer keeps several copies of its largest block, and two snapshots, a flush and a compaction each have one. The budgets of requests and logs also have floors of two values each. One snapshot at a time would let a slow receiver stop all repair, so we did not try it. Keeping large values in Pebble's blob files would remove the copies, but changes the format.
- **A second attempt failed.** [A patch](huge-values-travel-alone.patch) has each value of over 4 MiB travel in a table of its own, which one snapshot at a time makes in memory. A snapshot then holds under two copies while it waits for its receiver, and the marked test passes.
  But on an overloaded machine the kernel still killed a node in 5 runs of 7, against 2 of 3 without it. At the peaks, snapshots had 16 to 48 of 350 live MiB; batches that awaited a flush had up to 80, received entries 64, log batches 48, requests 48, and a flush and a compaction 100.
  Flushing after each such write, and refusing large requests while the heap is full, passed 2 runs of 2 with peaks as high as before. Neither is in use.
- **Cost.** Under 2 GiB, fewer compactions and log reads run at once. A replica that waits to apply a large entry answers nothing meanwhile, as while it applies.
- **Tests.** `TestOnlyLargeEntriesWaitForAPlaceToBeApplied` and `TestALargeValueIsMeasuredInPieces`. `TestASnapshotHoldsFewCopiesOfALargeValue` is marked: it shows the copies, and kills no process.
