# The first three releases compared

These are the figures as they stood at the third release, with those of the first two. "This version" is the second release,
except where a section says otherwise. Misses are in bold. [The manual](../../docs/performance.md) has the current figures.

## Method

`longshore lab bench ROW --json`: real processes, TLS and verification on, default settings, and a new seed for each run. Every key is
read back afterwards. `--program` runs the first release under the same lab. Unless a row says otherwise, it ran at full scale on a
32-vCPU EPYC virtual machine with 125 GB. A "busy machine" is one that ran other work, at a load average of 50 to 280.
Above 36 nodes, the lab gives the coordinators and the store priority over the nodes, as machines of their own would.

Only the next section and "Real data" compare this version with the first release in three alternating runs. Rows that have not been repeated are
[at the end](#measured-only-on-the-first-release). [The journal](../testing/final-measurement.md#against-the-first-release) has the commits and each run's figures.

## Thirty nodes

Ranges of three runs of each version in turn, four rows at a time, with the data in RAM. The first release's figures are in brackets.

| Row | Seconds | Over the floor | Goal | Error in the time left (goal 15%) | CPU-s/GB |
|---|---|---|---|---|---|
| `even` | 41.2 to 41.7 (41.2 to 41.8) | 1.02 to 1.03 (1.02 to 1.04) | 1.04 | 8, 14.5 and **19%** (4 to 7%) | 30 (29 to 34) |
| `store-bound` | 42.7 to 43.0 (43.5 to 44.6) | **1.06 to 1.07** (1.08 to 1.11) | 1.05 | **32 to 38%** (29 to 37%) | 25 to 26 (16 to 23) |
| `slow-node` | 43.2 to 43.5 (43.4 to 44.2) | 1.03 to 1.04 (1.04 to 1.06) | 1.04 | 7 to 11% (5 to 6%) | 29 to 30 (28 to 36) |
| `dead-node` | 43.3 to 44.1 (43.3 to 43.5) | 1.04, 1.04 and **1.06** (1.04) | 1.04 | 8, **16 and 17%** (9 to 15%) | 29 to 30 (29 to 37) |
| `unequal/half` | 46.9 to 47.7 (79.6 to 82.1) | 1.03 to 1.05 (1.76 to 1.81) | 1.08 | 4 to 6% (88%) | 31 to 32 (31 to 36) |
| `unequal/spread` | 56.0 to 56.1 (67.4 to 69.0) | 1.03 to 1.04 (1.24 to 1.27) | 1.08 | 5 to 8% (53 to 56%) | 33 to 34 (31 to 36) |
| `brownout` | 49.4 to 49.7 (51.4 to 52.9) | 1.05 to 1.06 (1.10 to 1.13) | 1.10 | 5, 14 and **16%** (56 to 68%) | 31 to 32 (30 to 38) |
| `order/half` | 46.7 to 47.0 (80.4 to 80.9) | 1.03 to 1.04 (1.77 to 1.78) | | 5 to 6% (87 to 88%) | 29 to 30 (31 to 39) |

- In `order/half`, the mean time until a table is ready is **1.18 to 1.20** times that of loading them one by one (2.04 to 2.12). The goal is 1.15.
- The nodes received 3.02 to 3.06 copies of the backup; in `brownout`, at most 3.04, against a goal of 3.15.
- `unequal/sweep` ran only [in the simulator](../restore/one-scheduling-rule.md): 1.02 to 1.04 in one zone, and 1.09 with three zones and one link at a tenth.
- `store-bound` costs more CPU than in the first release. It ran before [a change](../testing/cpu-regressions.md#shared-downloads) that saves about a tenth.
- CPU per GB is high because the links are slow and the files small, so fixed costs dominate. "Real data" shows the cost of the bytes.
- The time left is judged from a fifth of the way on. In a run's last tenth, errors are measured against that tenth.

Three more rows ran the same way on a busier host, but our time limit cut most runs short. These are the runs that finished, too few to rank close figures.

| Row | Runs | Seconds | Over the floor | Goal | Error in the time left (goal 15%) | CPU-s/GB |
|---|---|---|---|---|---|---|
| `request-bound` | 1 (1) | 40.1 (39.5) | **1.10** (1.09) | 1.05 | **23%** (11%) | 116 (105) |
| `throttle-burst` | 1 (1) | 49.0 (56.9) | **1.104** (1.28) | 1.10 | **100%** (698%) | 35 (33) |
| `flaky-store` | 2 (2) | 42.3 to 42.4 (41.2 to 42.2) | **1.05** (1.02 to 1.05) | 1.04 | 10 and **15.1%** (6 to 7%) | 35 to 46 (37 to 42) |

In `throttle-burst`, the full rate returned after 0.1 s (12.4 s); the goal is 2 s. Some runs that were cut short were slower: `request-bound` was still loading at 44 and 45 s (41 and 48 s), and `flaky-store` once took about 45 s.

## Disks, thin paths, clients and repair

These ran while each feature was built, so on earlier commits, and not in turn with the first release. Its figures are single runs, most on a quiet 8-core machine.

| Row | Runs and machine | Over the floor | The first release | Goal | Also |
|---|---|---|---|---|---|
| `disk/large` | Two, busy | 1.02 | 1.06 | 1.05 | |
| `disk/many` | One, busy | 1.02 | 1.09 | 1.08 | |
| `disk/iops` | One, busy | 1.04 | 1.28 | 1.10 | |
| `disk/busy/restore` | One, 8 cores | 1.09 | 1.15 | 1.12 | Client p99 19 ms over idle (goal 40). The first release: 15 s, and thousands of errors |
| `disk/busy/verify` | One, 8 cores | | 1.07 | | p99 16 ms over idle. The first release: 156 ms |
| `disk/busy/repair` | Three | 1.73 to 1.78 | 2.03 | | p99 **79 to 148 ms**, against 28 to 33 idle. The first release: 2.8 s |
| `repair` | Three, beside the last row | 1.09 to 1.22 | 1.05, alone | 1.25 | Not measured on fast links |
| `thin-path/zone` | One, busy | 1.08 | 3.45 | 1.10 | |
| `thin-path/node` | One, busy | 1.09 | Refused | 1.10 | |
| `first/store-bound`, at under half the size | One, busy | 1.07 | | | The named table took **1.36** times its own floor (goal 1.3) |
| `busy`, at a fifth of the size | One, 8 cores | 1.04 | 1.03 | 1.04 | p99 9 ms in both |
| `busy/fifo`, at a fifth | One, 8 cores | **1.19** | 1.65 | 1.15 | p99 **218 ms**, against 6 to 9 idle (goal 15 over idle). The first release: 238 ms |
| `backup/busy`, at a fifth | One, 8 cores | | | | 11.0 s against 15.7, but p99 **31 ms** against 10 |
| `tenants` | Three | 1.03 to 1.04 | | 1.08 | A tenant is whole after a mean of 6.68, **7.02 and 7.04 s** (goal 6.68) |
| `herd` | Three | | | | 115.7 to 117.5 s, against 116.9 and 117.1 s without the clients (goal 1.05 times). The slowest waiter learns in 0.9, **2.2 and 3.9 s** (goal 1). About six in seven listings of all tables are refused |

The journal has the details for [disks and clients](../restore/disk-queue.md), [paths](../restore/file-sources.md), [repair](../cluster/repair-speed.md),
[tenants](../restore/groups-and-ranks.md) and [the herd](../scale/rush-of-clients.md).

## Costs that have grown

One to three runs of each version side by side, on a busy machine. [The journal](../testing/cpu-regressions.md) has the causes that are known.

| What | Now | The first release |
|---|---|---|
| An idle node, in a cluster of nine | 0.8 to 0.9% of a core | 0.4 to 0.5% |
| CPU for puts | 10 to 20% more | |
| A node's peak memory in `memory/base` | 91 MB | 71 MB |
| Catalog bytes per table, with 64,000 | 60 | 38 |
| `many-shards`, at a tenth of the size | **9.7 and 10.9 s**, with 219 and 676 replicas moved. Just afterwards a node uses **2.5 and 3.2%** of a core (goal 1%) | 9.0 s, none, and 0.6% |

The fixes since the second release were measured against it in three alternating runs on an idle 32-vCPU machine. The other sections were measured before those fixes.
The first two and last two rows are of earlier commits of this version. The first two are `lab bench busy --seed 1`. The others use `up --nodes 6 --zones 3`, `go test ./client -bench OneKey -cluster DIR`, and a folder from `lab gen --tables 200 --files 600 --bytes 2GB`.

| What | Now | The second release |
|---|---|---|
| A restore beside clients, over the floor | 1.033, 1.040, 1.044 | 1.038, 1.038, 1.039 |
| Those clients' p99, ms | 9.3, 9.8, 10.7 | 8.9, 9.4, 9.8 |
| One get of 100 bytes, ms | 0.82, 0.87, 0.90 | 0.78, 0.82, 0.82 |
| One put of 100 bytes, ms | 1.73, 1.83, 1.91 | 1.75, 1.81, 1.87 |
| One get of 1 MiB, ms | 5.2, 5.3, 5.4 | 4.8, 4.9, 5.0 |
| One put of 1 MiB, ms | 24.3, 24.9, 26.2 | 24.7, 25.5, 26.4 |
| 50 runs of `table create`, s | 1.8, 1.8, 1.9 | 1.4, 1.4, 1.9 |
| 50 runs of `table drop`, s | 2.4, 2.6, 2.6 | 2.5, 2.6, 2.7 |
| A restore from that folder, s | 3.7, 4.6, 5.9 | 3.3, 3.6, 7.8 |
| `verify`, s | 10, 13, 25 | 6.0, 6.9, 7.1 |
| `export`, s | 44, 48, 48 | 38, 39, 43 |

The restore's time varies much: with no large values before it, it took 2.3, 2.5 and 2.5 s, and 2.4, 2.7 and 2.8 s in the second release.
A get now waits for both followers, so that a clone cannot give a stale answer, and `verify` reads each replica a second time, past the cache. `export` makes one more pass over text, to bound its memory.

## Real data

`longshore lab bench real/ROW --input FILE`, on an earlier commit of this version, with a static cgo build as releases have now, against the first release as it was built, without cgo (`--program`).
Each version restores the backup that it wrote, of an input repeated to about 3.7 GB of keys and values. CPU is per such logical GB. The inputs come from Debian 12:

| Input | Pairs | Stored, as a share of the logical bytes | The first release |
|---|---|---|---|
| small | The `Contents` indexes: a path, and its package | 0.12 | 0.19 |
| rows | The `Packages` index: four JSON records for each package | 0.24 | 0.37 |
| blobs | The Linux 6.1 source: a path, and the file | 0.18 | 0.30 |

Four benchmarks ran side by side on one 32-vCPU machine and its disk, each on eight vCPUs. Figures are ranges of three alternating runs, except those for `store-bound`, which are single runs.

| Row | small | rows | blobs | Goal |
|---|---|---|---|---|
| `store-bound/import`, s | 5.9 against 9.0: 1.52 times as fast | 12.3 against 15.6: **1.27** | 8.7 against 13.7: 1.57 | 1.5 |
| `store-bound/backup`, s | 5.7 against 8.1: **1.42** | 9.8 against 14.3: **1.46** | 8.8 against 12.1: **1.38** | 1.5 |
| `uncapped`, CPU-s/GB | **2.83 to 3.23** | **4.3 to 4.5** | **3.2 to 3.4** | 2.8, 4.0, 3.0 |
| The first release | 3.7 to 4.0 | 5.3 to 8.6 | 4.5 to 7.8 | |
| `uncapped`, s | 1.6 to 2.0 | 2.6 to 2.7 | 2.0 to 2.3 | |
| The first release | 2.2 to 2.4 | 3.3 to 4.9 | 3.4 to 5.1 | |
| `rocksdb`, s and CPU-s/GB | 1.5 to 1.6; 2.5 to 2.6 | 1.9 to 2.1; 3.4 to 3.6 | 1.7 to 2.1; 2.8 to 3.1 | Faster |
| RocksDB 7.8.3 | 3.0 to 3.6; 3.8 to 4.3 | 3.8 to 3.9; 5.1 to 5.5 | 2.2 to 2.6; 1.8 to 2.0 | |
| Writing the backup with `backup`, CPU-s/GB, one run | 13.3 against 12.8 | 14.7 against 11.4 | 9.8 against 7.0 | |

- RocksDB is no cluster. Its `ldb` tool restores each copy of the input three times with the backup engine, checks CRC-32C, and counts the pairs once without hashing them. Each of those is a process
  of its own (268 for rows), and its final `sync` also waits for the neighbouring benchmarks, so the ratios of time flatter Longshore somewhat. On blobs RocksDB uses less CPU.
- Without cgo, `uncapped` on rows takes 4.8 to 6.2 CPU-s/GB.
- On a busy machine, three more runs of `store-bound/import` on rows gave **1.35, 1.44** and 1.53 times as fast. There `real/disk` on rows took 11.8 s each time, against 18.2 to 21.7 s.

| Benchmark, one run on a busy machine | Result | The first release | Goal |
|---|---|---|---|
| Gets on 22,000 files of 33 MB, with a cache of 2 GB | 34 KB read for each uniform get, and 20 KB for Zipf. On the first release's files, **67** and 43 | 556 KB | 64 KB |
| Their p99, with the files in the page cache | 450 and 281 µs: **2.6 and 3.6 times** that on 32 files | | 2 times |
| A backup of 36 TB, bookkeeping only | 1.12 million files; 310 MB on the coordinator | 4.5 million; 6 GB | 1.1 million; 1 GB |
| `lab soak` for 61 minutes | 149 rounds. From the second quarter to the last, descriptors and times stayed level; each process gained 5 MB of memory, and 4 to 8 MB of logs on disk | | Flat |

The journal has [the profile and each change's own gain](../restore/real-data.md), and [the same for gets](../restore/dense-node.md).

## Many machines

Virtual machines of one core and 4 GB in three zones, with coordinators and stores on machines of their own. Traffic went through tunnels
that use a node's core, and the machines differ in speed by up to a factor of three. Tables share file bodies ([the lab](../../internal/lab/README.md) explains why that gives nodes
no advantage). Each figure is one run with 256 MiB shards. The first release ran at another time, on other such machines.
[The journal](../scale/many-machines.md#the-fourth-round-unequal-links-and-capped-disks) has the commit and the causes.

| Run | Result | The first release | Goal |
|---|---|---|---|
| 30 nodes, six capped at half speed; 151 GB | 227 s, or **1.26** times the floor of the mean bare download. It is 1.10 times the floor that allows for the balance bound | 1.40 | 1.08 |
| 150 nodes with 55 MiB/s disks; 458 GB, 64,000 tables, 1.1 million files; clients | 216 s, or **1.36** times the floor, which is worse than before. Puts: median 282 ms, p99 **1.4 s**, no errors | 1.29; p99 up to 9 s, and errors | 1.12; 100 ms |
| 150 nodes; 246 GB, the same counts; power cuts, partitions, two lost machines and clients | **124.5 s**. 12 of the clients' 2,790 rounds had an error, and none a wrong value | 144 s; 79 s with no faults | 121 s |

After the last run, 1% of the keys were compared with the seed and 100 tables were verified on every replica. The other two had only the job's own read-back.

[Twelve two-core machines](../restore/disk-queue.md#results) with capped disks, each with its own store emulator, took 1.02 and 1.03 times the floor with small files (1.21 and 1.31 before, with separate stores).
With large files and clients they took 1.08 and 1.09 (1.17 and 1.18), and puts had a p99 of **100 and 282 ms**, against 56 ms idle.

## 36 TB on 150 nodes: a projection

This has not been run. Three copies of 36 TB are 720 GB a node, which takes **2.6 hours** at the rate that the first release reached on 150 one-core
machines with files of that backup's mean size, if a rate held for 75 s holds for hours and the store gives 11.6 GB/s.
On 55 MiB/s disks and beside clients, this version's run above gave 42 MB/s a node from command to success, which would take **4.7 hours**. That run had much smaller files.
With cores to spare, the links and the store set the time:

| Restore in | Each node's link and disk | The store, with shared downloads | The store, with direct downloads |
|---|---|---|---|
| 4 hours | 55 MB/s | 2.75 GB/s | 8.3 GB/s |
| 2 hours | 110 MB/s | 5.5 GB/s | 16.5 GB/s |
| 1 hour | 220 MB/s | 11 GB/s | 33 GB/s |

The table assumes 1.1 times the floor, as `tallowmere` had in the first release with the same counts of nodes, tables and files; disks that sustain
their rate; and a core for every 75 MB/s. With shared downloads a node also sends two thirds of what it receives.

## Measured only on the first release

Every figure from here on is the first release's, and has not been repeated at full scale in the same way. The scheduler, the loader and replication have changed since.
Figures are ranges of three runs unless they say otherwise, and goals are today's. `uncapped/disk` and `uncapped/own-disk` had their data on disk, and the other rows in RAM.
`uncapped`, `after` and the large rows had a machine to themselves; the rest ran up to six at a time. One run of `tallowmere` repeated a seed that had failed.

### Against the classic policy

`classic` is a model of the policy of TiDB's BR on Longshore's own splits and ingest, not BR itself. It has the best of 36, 64 and 128 tokens, and no table is ready
before its end. Speed-ups compare our worst run with its best.

| Row | Seconds | `classic`, s | Speed-up |
|---|---|---|---|
| `store-bound` | 42.8 to 43.6 | 121.7 to 122.6 | 2.8 |
| `request-bound` | 38.2 to 40.2 | 112.5 to 113.1 | 2.8 |
| `slow-node` | 43.4 to 43.7 | 397 to 404 | 9.1 |
| `flaky-store` | 41.6 to 42.6, or 1.03 to **1.06** times the floor (goal 1.04) | 101.5 to 102.2 | 2.4 |

The two are level in `even`, `busy` and `dead-node`, where `classic` has Longshore's repair of dead nodes, which BR's policy does not.

![Throughput over time in the first release, for the default and the classic policy](throughput.svg)

### No caps

Three nodes of eight cores, and 12 GB in 32 MB files.

| Row | Seconds | CPU-s/GB (goal 3.3) | GB/s a node (goal in RAM 2.4) | Time over `rclone copy` (goal 1) |
|---|---|---|---|---|
| `uncapped/ram` | 4.9 to 5.2 | 2.7 to 2.8 | **2.33, 2.39** and 2.45 | 0.91 to 0.93 |
| `uncapped/disk` | 13 to 28 | 1.8 to 2.5 | 0.44 to 0.95 | 0.50, **1.01 and 1.30** |
| `uncapped/own-disk`, one run on a shared machine | 23 | 2.5 | 0.54 | **1.04** |

In RAM the limit is the CPU, over half of it for the SHA-256 and the read-back that rclone does not do. Memory that a virtual machine has never touched
costs more, so its first run is left out: that took 12.3 s and 7.4 CPU-s/GB. On disk the limit is the disk, which takes about 26 GB at several GB/s and then 0.6 GB/s. In `uncapped/disk` the
store's own 12 GB use up part of that burst just before the restore, but not before rclone. [The journal](../restore/cpu-per-byte.md) has the profile.

### After and beside a restore

| Row | Result | Goal |
|---|---|---|
| `after/tiny-files` | No errors or stalls; p99 is 1.3 to 1.7 times that after compaction; peak disk 0.84 | No errors or stalls; 2 times; 1.3 |
| `after/large-files` | No errors or stalls; p99 0.6 to 1.1 times; peak disk 1.03 | The same |
| `limit` | The store sent within 0.2% of each limit | 5% |
| `first/largest` and `first/later` | 1.12 to 1.16 times that table's own floor of 10 s | 1.3 |
| `first/second` | 1.29, **1.46 and 1.55** times a floor of 2.9 s | 1.3 |
| `first/store-bound` | **1.38, 1.46 and 1.53** times the same floor | 1.3 |
| `eight-jobs`, one run | 1.07 times their joint floor, ending within 2% of each other | Fair shares |
| `memory` | A node peaks at 78 to 80 MB with 0.6 GB, and at 70 to 72 MB on a disk ten times too slow. With ten times the bytes and files it peaks at **105 to 109 MB**, partly for [each local file's record](../restore/node-memory.md) | Flat |
| `backup/even` | 16.4 to 16.8 s, or **1.22 to 1.25** times the floor; the time left was wrong by up to **59%** | 1.10; 15% |

### Large clusters and backups

| Row | Result | Goal |
|---|---|---|
| `tallowmere` | 120.6 to 121.9 s, or **1.10 to 1.11** times the floor; the time left was wrong by up to **71%** | 1.05; 15% |
| Against `classic` | At least 2.7 times faster, as its three requests a file need 330 s. Its one run took 381 s, on an overloaded machine | 2 |
| Its memory | Node 135 MB, coordinator 473 MB | 256 MB; 1 GB |
| Its tables | Half in 14 s, 99% in 43 s | |
| Its slowest status call; a restarted node | 24 ms; serves in 0.2 s | 100 ms; 10 s |
| `takeover`, one run | A new leader answers after 2.3 s, and downloads go on meanwhile; the whole job takes 1.15 times the floor | 5 s |
| `plan/36tb` | 0.8 to 2.5 s, 452 MB, skews 1.00 | 3 s, 512 MB, 1.02 |
| `plan/300tb` | 7.8 to 10.7 s, 1.79 GB, skews 1.00 | 30 s, 2 GB, 1.02 |
| `many-tables`, 2,000, 10,000 and 64,000 | 1.4 to 1.6 s, 1.7 to 2.0 s and 4.0 to 4.4 s | 20 s for 64,000 |
| `many-tables`, 1,000,000 | 26 to 29 s and 1.02 GB; then one table of them in 0.7 s | 5 min and 2 GB; 3 s |
| Catalog bytes per table, at those four sizes | 36, 36, 38, 39 | No step over 1.25 |
| `many-shards` | 35 to 49 s; an idle node uses 0.5 to 0.6% of a core; failover in 2.7 to 2.9 s | 90 s; 1%; 5 s |
| The same where the host was overloaded | 59, 87 and **95 s**; 0.6 to 0.7%; 2.7 to 3.7 s | |
| `thousand` | 103.1 to 103.9 s, or **1.14 to 1.15** times the floor; the coordinator uses 1.21 cores and 423 MB | 1.08; 2 cores |

An idle node's CPU grows with the nodes that it shares shards with: [after tens of thousands of moves](../cluster/idle-groups.md) it was **1.4%**. It is also
about half as much again if the nodes' clocks differ by more than a few milliseconds.

### 150 and 900 machines

One run each, on machines like those above. [The journal](../scale/many-machines.md#the-third-round-150-and-900-nodes) has the details.

| Run | Result | Keys compared with the seed |
|---|---|---|
| 150 nodes; 32 MB files, 5.8 GB a node | 77.4 MB/s a node, against a median bare download of 83 | 2.5%, and `verify` |
| 900 nodes; the same files | 48.4 MB/s a node, or **76%** of their median bare download of 64 (goal 92%) | 1% |
