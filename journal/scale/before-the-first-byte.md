# The leader before the first byte, and at a million shards

## The problem

No node loads until the leader has checked the manifest and written the plan. For 64,000 tables and 1.1 million files that took 4 to 5 s on real machines,
a fifth of all the slack between the disks' floor and the four hours. With 1.1 million tiny shards on 1,008 nodes, [the leader was the limit throughout](not-waiting-for-the-leader.md).

Unless a figure says otherwise, it is from one run on a machine with two to three times more work than cores. So CPU time and counts tell more than seconds.

## The plan

| Step, for 64,000 tables and 1.1 million files | Before | After | Change |
|---|---|---|---|
| Decoding the manifest's lines, CPU-s | 4.1 | 1.2 | A line that is just as the writer leaves it is read by `backup/plainline.go`. Any other still goes to the JSON library, and a test compares the two on every one-byte change |
| The one goroutine that splits and spools, CPU-s | 1.1 | 0.8 | The spool sums and writes in large pieces, and a bitmap spares most names' hashes the sort |
| Both, with fetching and unpacking: CPU-s; seconds on four cores | 6.6; 2.0 | 3.1; 1.1 | |
| Round trips to the store, one after another | 8 | 5 | Four were the search for revocations, which began after the manifest. It now runs beside it, and the pages of files are fetched with those of tables |
| Writing the tables and shards, s | 0.64 | 0.14 | Its 16 entries no longer wait for each other, and their versions are checked on their bytes. These two were not timed apart |
| Placing the shards on 150 nodes, s | 0.35 | 0.35 | |

We found the round trips by giving the store a latency of one second. A profile shows none of them. On 45 real machines, with 330,000 files and all of this but the round trips, the plan took 1.45 s and writing it 0.05.

The end of a job needed nothing: in two runs on real machines, it succeeded within the 2 s between samples of the last write to a disk.

## A million shards

`BenchmarkLeaderOfModelNodes` ran with 1,008 nodes, 400,000 shards and writes of 100 ms, on 16 cores of a quiet machine. 729f636f and 225a9ae3 took three turns each. The work is in median CPU seconds.

| Work | Before | After |
|---|---|---|
| Applying commands, under the lock | 10.1 | 8.1 |
| Taking reports, under the lock | 7.7 | 6.8 |
| Deciding, under the lock | 7.5 | 5.9 |
| Collecting orders, under the lock for reading | 2.7 | 1.8 |
| Encoding and decoding the log's entries | 5.9 | 3.6 |
| Encoding orders; decoding reports, both on any core | 12.3; 12.0 | 11.3; 11.3 |
| Collecting garbage, the model nodes' too | 18.8 | 14.6 |
| The rest of the job, when nothing holds the lock for writing, s | 16.5 | 11.1 |
| **The job, s** | **39.4, 41.8, 43.7** | **31.6, 31.9, 33.0** |

That is 24% less. It would make the real 230 s about 175, so **the goal of 110 s is missed.** On the same machine, `longshore plan` of the manifest above took 0.77 to 0.94 s on four cores, against 1.43 to 1.53.

| Change | Gain by itself |
|---|---|
| An entry's version is checked by a scan of its bytes, and by reflection only if that finds something odd (`version/wire.go`) | Nearly all of the fifth row. Shards' entries take the same path |
| A session lists its changes and merges them when it sends. Partners are counted in an array, `idmap` hashes only books of pages, and a table's record is cloned by hand | The first and fourth rows, and some of the next two; not timed apart |
| A leader that is behind makes up to three more decisions while the last is being written (`Decider.Ahead`) | With the scan, the 5 s less in the eighth row. In the simulation it idles during 8 writes of 25. The price is that repair, and tables that are ready to open, wait for four decisions and not one |
| The planner looks for a chain of leads only if some node has two fewer | The search took 0.9 of the 3.4 s that placed 1.1 million shards. The placement is the same |

Tried and dropped: letting a node rest for 200 ms between messages of reports, not 40. The model showed no gain, and `status` lagged enough to fail a test of sleeping shards.

### What stands in the way of 110 s

The lock's time is still flat, and no function has a tenth of it. Most is cache misses, because neighbouring shards lie on any of a thousand nodes, and each change touches about fifteen structures of each of its three.
As a test, we sorted each 4,096 shards' placements by cell. The lock's time for 220,000 shards fell from 22.7 to 17.8 s, side by side on the busy machine. To build it, the planner's match must stop swapping across cells, which is how it avoids full disks and keeps the load order even.
That was not tried. Even with it, one lock would probably not be enough, and the view would have to be divided by cells.

The nodes' reports, 15 for a shard, are as they were. The model has no checkpoints and no lists of files, and real machines have not run these changes at this size.

## `thousand`

| Form | Idle before the first byte | The job |
|---|---|---|
| 66 nodes, with their share of the tables | 1.4 s | 1.14 floors, verified |
| 180 nodes, with all 64,000 tables | 5.6 s for the manifest, 3.0 for the claims and about 8 for the tables: 0.19 floors | Stopped at 64%, since other programs starved the nodes |

Both runs had the faster manifest and the plan's overlapping writes, but not the fewer round trips. So the product's share of the 1.47 to 1.63 floors is about 1.3, and we take the rest to be the one host.
The idle time is [as it was](starved-cores.md#why-thousand-begins-late): 2 MB cross the keepers' links of 0.2 MB/s before the large tables' shards can be written. The goal of 1.20 leaves 6 s for all of it.
That needs shards to be written ahead of their tables, which cancels, damage and the nodes' checks of table ids all rule out today. It would gain under 0.2 s on ordinary links, so it was not built.

## `many-shards`

At scale 0.24 it took 10.4 s and was verified. The cluster used 14 cores and the leader 1.25, so that row waits for its nodes, and for 1.4 s of planning.
An earlier run at scale 0.3, on the starved machine and with the rest of 200 ms, took 72 s and **was not verified**: a shard had no leader at the last check. That was not traced.
