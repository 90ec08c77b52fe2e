# What 720 GB on a node broke

A study restored 1.44 TB onto six unmodified nodes with [thin disks](../testing/thin-disks.md), and then used the cluster. The restore did not slow down,
and no value was wrong, but life afterwards had seven faults. The sizes under "Seen" are that study's single runs.

| Seen | Cause | Change | What it gains by itself |
|---|---|---|---|
| After a drop, nodes rewrote 5 to 11 GB of other tables | A 4 MB table of scattered puts was half dead. A rewrite copies every level under its keys, but only its own 1 MB was counted | All that lies under it counts, both for the worth of a rewrite and for its room | `TestADropDoesNotRewriteOtherTables`: nothing is copied, against the whole 6 MB table |
| Measuring one shard took 20 ms | Pebble walks all tables to list those of a span, and the engine then sorted all files | Measurements share one listing, and look files up by number | Beside 2,000 tables, a measurement allocated 518 kB, and 1.3 kB alone. A test now holds the difference under 100 kB |
| A drop of 360 GB stalled other tables for 6 s | 750 excises in a row, each with a sync that all writes wait for | Removals take turns, and each takes along the adjoining ones that wait | `BenchmarkHugeDrop`, alternating on a busy machine: 23, 15 and 18 ms, against 413, 855 and 832 |
| One slow copy kept 150 to 180 GB of dropped data | A view is an iterator, which keeps every file of the database | A pack goes once no table, lease or view covers its keys | `TestAViewKeepsOnlyThePacksOfItsOwnKeys` |
| A returning node led 1,849 shards, not 980 | Leads planned for replicas that had yet to start did not count | They count when the balancer asks who needs leaders | In the simulation, at most 110 of 600, against 152 |
| It kept 1.86 times the mean while a node filled | The empty node lowered the mean, so all others seemed full | A node's share of leaders is at most its replicas, and the others share the rest | At most 110, against 161 |
| A backup's holds took 0.67 and 0.79 s, and end at 0.75 s | Each shard was held until the node's last mark had committed | Each hold ends at its own mark | Not timed |

## On a small cluster

These are single runs of `dense` cut down to its writes, drop and backup, on four cores of a busy machine, so only the counts mean anything.
The first three changes were turned off and on together.

| | Off | On |
|---|---|---|
| 5.4 GB a node, 25,000 puts: rewritten in the 20 s after the drop | 554 MB | Nothing |
| The same: replicas copied, as the balancer evened the nodes out again | 1.3 GB | 1.7 GB |
| 9 GB a node, 60,000 puts sent: all that the nodes wrote during the drop and the backup | 7.7 GB | 2.7 GB, but a quarter of the puts had failed |

The study also saw nodes peak at 3.4 GB in a backup. The collector has since stopped doubling a heap of buffers, and nothing more was changed for that.
At 9 GB a node the peak was 673 MB, and 751 MB with the collector as it was. The cache was then at 28% of its full size, so this does not settle it.

## Options that were not taken

- **Leave every table above the bottom level to Pebble.** That was the study's suggestion. But attached files can land above the bottom, and a bottom file can lie under
  much newer data. Counting what is really copied covers both.
- **Pace the excises.** It spreads the same 750 syncs over a longer time, and each shard stays locked until its turn, with any other tables in it.
- **Group commit for excises.** Shards apply a drop in random order, so a fixed batch holds few neighbours. Joining at each turn sees all that have arrived by then.
- **Search Pebble's current version directly.** Only a debugging call returns it, with no reference held. A listing instead lasts until the next flush, compaction or ingest,
  so a node still walks all tables once for each of those that a measurement follows.

## A wrong guess

The study took 0.75 s for a limit that a backup's cut was about to miss. It is not: a mark need only be proposed while the shard is held, since a later write follows it
in the log. `TestASlowMarkHoldsNoOtherShardAndOutlastsItsHold` commits one ten times later.

## What only a change in Pebble would give

- An iterator that keeps only the files within its bounds. Pebble's own files still [stay for every view](../../README.md#known-issues): it holds them open, so deleting them would free nothing.
- A listing of one span's tables at the cost of that span, and an excise of several spans at once.

## At two fifths of full density

One run of `lab bench dense --scale 0.4`, on 27 cores of a quiet machine, put 288 GB on each node in 423 s. It had the [write buffer](../cluster/write-buffer.md).

| Stage | Writes | Clients | Failover | Return | New node | Drop |
|---|---|---|---|---|---|---|
| Longest request, ms | 16 | 19 | 3,335 | 41 | 33 | 24 |
| Peak resident size so far, MB | 421 | 726 | 961 | 1,128 | 1,439 | 1,560 |

One request failed, in the failover. The backup's cut held 1,785 pieces for 0.08 s. The machine's time ran out 91 s into that backup, so its memory and requests are unknown, and the keys were not read back.
`dense/slow` at 0.08 ran on the other five cores, and had not ended after about 650 s, against a floor of 440 s. We took it to be short of CPU, and did not check.
