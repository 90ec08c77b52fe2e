# CPU regressions after the first release

Witnesses, relays, admission, a disk budget, a new scheduler and a source for each file were added together. Seven 30-node
rows, run side by side, then used 18% more CPU than the first release (773a026). This entry says where that went.

**Method.** Today's lab ran both programs at the same time with the same seed (`lab bench ROW --program`), on a 32-core machine at a load
average of 70 to 170. Wall times there are noisy, so we compared CPU. Profiles are `perf record -g` over all of a cluster's processes, because
one node's profile has only about 200 samples. A figure is one run unless a range or list is given. The lab's generator writes snappy
files, so none of these figures includes Zstandard.

## Before the fixes

| Row | The release | Then |
|---|---|---|
| `even`, CPU-s/GB | 30.7 | 31.6 |
| `request-bound`, CPU-s/GB | 84 to 89 | 108 to 112 |
| `store-bound --scale 0.4`, CPU-s/GB | 16.9 | 25.2 |
| `many-tables/64000`, CPU-s/GB | 106 | 126 |
| `plan` of 36 TB, user CPU-s | 5.2 to 5.4 | 6.4 |
| A get of a small value that has replaced one of 16 MiB | 1.2 to 1.4 ms | 9.3 to 11.9 ms |
| An idle node, in a cluster of nine | 0.42 to 0.47% of a core | 0.76 to 0.90% |
| 2,000 puts on nine nodes, CPU-s | 7.1 | 7.8 to 8.0 |

So the cost is in the rows that share downloads, and hardly in `even`.

## Shared downloads

In `request-bound` the profile grew from 13,900 samples to 16,700. Serving and receiving peers' events took 680, the loader's scheduler
360 more, and TLS handshakes 520 more; most of the rest was waking threads. A node sent 120 batches of events and 40 reads a second, for
175 files. Batches now leave every 200 ms instead of every 50, and the last leaves at once.

| Row, at 0.3 or 0.4 scale | CPU-s/GB at 50 ms | At 200 ms | Over the floor, before | After |
|---|---|---|---|---|
| `request-bound` | 108 | 95 | 1.06 | 1.07 |
| `store-bound` | 25.2, 26.2, 26.4 | 22.7, 22.7, 23.9 | 1.03, 1.06, 1.05 | 1.05, 1.03, 1.06 |
| `thin-path/zone` | 29.5, 31.2 | 28.4, 29.7 | 1.06, 1.07 | 1.07, 1.06 |
| `many-tables/64000` | 114 | 108 | | |
| `first/store-bound` | 26.8 | 24.4 | 1.05; its first table 1.28 | 1.07; **1.36** |

With all the fixes, `request-bound` at full scale took 92 CPU-s/GB and 40.6 s, beside the release at 82 and 40.1 s.
**`store-bound` still costs about a third more than the release.** Each watch holds an HTTP connection of its own, and a trial of sharing opens 20
and then closes them. One stream for each pair of nodes would save those handshakes and merge the batches. It has not been built.

## A round of moves

`BenchmarkThousandNodes` times one round under the leader's lock. Each node's next 64 tasks were tried on every node that had passed it,
though zones or partners ruled nearly all of them out. `coordinator/restore/reach.go` now skips such a taker as a whole, and a node's queue holds each task's bytes.

| 1,000 nodes | Before | After |
|---|---|---|
| Speeds spread over a factor of two | 412 ms | 163 ms |
| One slow zone | 7,800 ms | 72 ms |

A round is still quadratic in the nodes, and the leader spaces rounds to take a tenth of its time. `restore.Progress` takes 2 ms at that size.

## A get

A get had become an iterator's seek, so that it could [mark its reads](../../internal/storage/engine/lookup.go). An iterator reads a block from every level, even
when the memory table has the key. A small table of the hashes of recently put keys now sends those to Pebble's own `Get`, which stops at the newest level: 1.2 ms again.
Our first version did the same for deleted keys, and read twice as much: Pebble's `Get` goes on past a deletion.

## The planner

The matcher's new groups made each try miss the CPU's cache several times. Pairing runs of 64 neighbouring shards took the placement of 36 TB from 4.2 s to 1.0 s
with the same skews, but made a small job less even (1.006 against 1.004 in bytes). The run's length now grows with the job, and is one below 4,096 shards.
The whole `plan` command takes 4.8 to 5.0 user CPU-s.

## Not fixed

- **Idle CPU.** A host calls its five witnesses every second, which the idle profile shows as the new work. Timing those calls to coincide with heartbeats gained nothing
  (0.83 to 0.88% against 0.76 to 0.78%). Calling less often would lengthen the time in which [a second restart blocks a shard](../cluster/one-absent-machine.md).
- **Moves in `many-shards`.** At 0.1 scale the job moved 219 and 676 replicas, against the release's none, and took 9.7 and 10.9 s against 9.0. Its idle nodes then
  used **2.5 and 3.2%** of a core, against 0.6%. The profile of that time shows snapshots being sent, so the cluster was still moving replicas, probably to even out those moves.
- **Memory.** A node peaks 15 to 20 MB higher (91 against 71 MB in `memory/base`). In an idle node, 10 MB of the difference is mapped pages of the program. The rest was not traced.
- **Catalog bytes per table** rose from 38 to 60 at 64,000 tables. Eight of those are the hashes that reserve the names; the rest was not traced.
