# Every benchmark row, as of 956021aa

This was the manual's performance page until the manual was shortened. It keeps the last figure of each row, including those that were not run again.
[The manual](../../docs/performance.md) has the current ones.

The figure that matters is restore time over the floor: the least time that the links, disks and store allow.
[The lab](../../internal/lab/README.md) defines each scenario and its floor. Misses are in bold.

## Method

`longshore lab bench ROW --json`: real processes, TLS and verification on, default settings, and a new seed for each run. Every key is
read back afterwards. Unless a row says otherwise, it ran at full scale on a 32-vCPU EPYC virtual machine with 125 GB.
A "busy" machine ran other work, at a load average of 50 to 280.
Above 36 nodes, the lab gives the coordinators and the store priority over the nodes, as machines of their own would.

Each figure is the latest measurement of its row, apart from [the comparison with the fourth release](#against-earlier-versions). Rows marked † ran three times on 2b7cad0, and those marked ‡ on 648ead0, both after the third release.
They had their data in RAM and ran three to five side by side, except `many-shards`, which ran alone. The journal has [each run, and that release's beside it](../testing/against-the-third-release.md).
**No other row was repeated on those commits.** The other rows with capped disks, `cpu-bound/busy`, `uncapped/ram` and "When tables serve" are [also newer than the third release](../restore/pacing-from-above.md), and "Single operations" than the second.
Unless they say otherwise, other rows that the second release had were not repeated after it.
The journal has [their commits and runs](../testing/final-measurement.md#against-the-first-release), and [compares releases](../testing/three-releases-compared.md).

## Against earlier versions

At eebf8c7c, in three turns with the fifth release, `many-shards` took 20 to 22 s against 28 to 42, and its failover 1.4 to 2.4 s against 3.0 to 3.5. `even` and `busy` were [level](../testing/cost-at-eebf8c7c.md).

Commit 70e80ae0 and the fourth release (c3ae9b1d) took three turns each on a 32-vCPU virtual machine that ran nothing else, with the data in RAM.
A turn ran `longshore lab bench ROW --seed 1` for `many-shards` alone, then for `even`, `busy` and `layers/backup --scale 0.25` side by side, and then the client's benchmarks on three nodes.
This list gives medians, with ranges in brackets. The journal has [every run](../testing/cost-of-the-fixes.md#the-last-check-at-70e80ae0); the tables below do not include them.

- **Level:** `even` (41.8 s), a plain backup's CPU, failover, and single gets and puts.
- **`many-shards` is probably slower:** 31.3 s (28.3 to 32.0) against the release's 25.4 (25.3 to 35.0), with 14% more CPU. The release's slowest run had a contended host.
- **`busy` probably has a worse tail** beside other rows: the clients' p99 is 60 ms (34 to 109) against 39 (30 to 45). The restore takes 42.5 s against 42.3.
- **Recovery points cost more**, since they find changes by SHA-256. A full point takes 79% more CPU, and the next one 35% more CPU and 15% more time.
- **An idle node uses less** just after `many-shards`: 0.71% of a core (0.65 to 0.76) against 0.90% (0.86 to 0.98).

The third release (dc4270b) took turns with the marked rows. Its first turn of each series had a contended host, so this list uses the other two.

- **Faster:** tables serve after about 0.7 floors, where the release needs the whole job, unless the store is the limit. The release takes 1.22 to 1.70 floors in the `weak` rows, with a p99 for puts of 296 to 413 ms,
  and 1.26 to 1.32 in `busy/fifo`. In an earlier test it did not finish `many-shards` in 500 s.
- **Slower:** `unequal/half` (the release takes 1.030 and 1.033), `disk/many` (1.029 and 1.036) and, by under 1% at the median, `store-bound`, `slow-node` and `flaky-store`.
- **Worse for clients:** the p99 in `busy` (the release has 36 and 37 ms) and `busy/fifo` (221 and 223 ms). In the `weak` rows the median is 1.6 to 2.2 times that with no restore, against the release's 0.9 to 1.6.
- **More CPU per GB:** about a fifth in `throttle-burst`, 13% in `store-bound`, and 5 to 8% in `even`, `busy`, `slow-node` and `flaky-store`.
- **A worse time left** in `even` (the release errs by 6%), and in two runs of `disk/many` (12 to 13%).
- `even` ends no sooner than it ever did. The release takes 1.029 and 1.036 floors. The first working version (92139d9) takes 1.025 to 1.027, about 1% less than today, with a tenth less CPU.

## What has run at full size

- 140,000 shards on 150 nodes have been restored and read back in full, with little data in each.
- [36 TB](#36-tb-on-thin-disks) ran on stand-in disks and stores. That shows the bookkeeping and the handling of faults at that size, and not the speed.
- [On 150 machines with real disks](#many-machines), the latest run had the full counts of tables and files, but 466 GB. The hours given for 36 TB are a projection from it.
- `many-shards/1m` has **no verified run** at full size, and no `dense` row has ended at full size. Points and standbys have run at 720 GB a node, on three nodes.

## Thirty nodes

Three runs, several rows at a time, with the data in RAM.

| Row | Seconds | Over the floor | Goal | Error in the time left (goal 15%) | CPU-s/GB |
|---|---|---|---|---|---|
| `even` † | 41.6 to 42.1 | 1.031, 1.035, **1.043** | 1.04 | 11 to 12% | 33 to 35 |
| `store-bound` ‡ | 42.6 to 43.8 | **1.057, 1.069, 1.085** | 1.05 | **30 to 52%** | 26 |
| `slow-node` ‡ | 43.9 to 44.0 | **1.049, 1.049, 1.047** | 1.04 | 10 to 11% | 32 to 33 |
| `throttle-burst` ‡ | 46.6 to 48.5 | 1.055, 1.093, 1.050 | 1.10 | **47 to 63%** | 35 to 36 |
| `flaky-store` ‡ | 42.1 to 42.5 | **1.043, 1.052, 1.054** | 1.04 | 6 to 11% | 32 |
| `dead-node` † | 43.5 to 43.9 | **1.051, 1.047, 1.042** | 1.04 | 11% | 33 to 34 |
| `unequal/half` † | 47.1 to 52.5 | 1.053, 1.039, **1.158** | 1.08 | 7, 7 and **57%** | 32 to 33 |
| `unequal/spread` | 56.0 to 56.1 | 1.03 to 1.04 | 1.08 | 5 to 8% | 33 to 34 |
| `brownout` | 49.4 to 49.7 | 1.05 to 1.06 | 1.10 | 5, 14 and **16%** | 31 to 32 |
| `order/half` | 46.7 to 47.0 | 1.03 to 1.04 | | 5 to 6% | 29 to 30 |
| `request-bound`, one run on a busier host | 40.1 | **1.10** | 1.05 | **23%** | 116 |

- The cause of the slow run of `unequal/half` is not known.
- Two more runs of `request-bound` were still loading when a time limit stopped them, at 44 and 45 s.
- In `order/half`, the mean time until a table is ready is **1.18 to 1.20** times that of loading them one by one. The goal is 1.15.
- In `brownout` the nodes received at most 3.04 copies of the backup, against a goal of 3.15.
- `unequal/sweep` ran only [in the simulator](../restore/one-scheduling-rule.md): 1.02 to 1.04 in one zone, and 1.09 with three zones and one link at a tenth.
- CPU per GB is high because the links are slow and the files small, so fixed costs dominate. [Real data](#real-data) shows the cost of the bytes.
- The time left is judged from a fifth of the way on. In a run's last tenth, errors are measured against that tenth.

## Disks, thin paths, clients and repair

| Row | Runs and machine | Over the floor | Goal | Also |
|---|---|---|---|---|
| `disk/large` † | Three | 1.018, 1.017, 1.017 | 1.05 | Errors in the time left of 9 to 13% |
| `disk/many` † | Three | 1.039, 1.043, 1.053 | 1.08 | Errors in the time left of **25**, 8 and **23%** |
| `disk/iops`, at 0.4 | Three, beside seven other rows | 1.042 to 1.044 | 1.10 | Errors in the time left of 8 to 15% |
| `disk/busy/restore`, at 0.4 | The same | 1.04 to 1.05 | 1.12 | Client p99 27 to 32 ms (goal 40 over idle). That of puts alone was 39 to 60 ms |
| `disk/busy/verify`, at 0.35 | The same | 1.09 to 1.13 | | p99 27 to 28 ms |
| `disk/busy/backup`, at 0.4 | The same | 1.11 to 1.19 | | p99 26 to 33 ms. The time left of these 12 s jobs was wrong by up to **7 times** |
| `disk/busy/repair`, at 0.4 | The same | 2.3 to 2.8 | | p99 **148 to 163 ms** (goal 40 over idle) |
| `weak/small` † | Three | 1.064, 1.053, 1.057 | 1.08 | Puts' p99 210 to 224 ms, **1.5 to 1.8 times** that with no restore (goal 1.3). Errors in the time left of **19, 16** and 15% |
| `weak/large` † | Three | 1.046, 1.042, 1.044 | 1.08 | Puts' p99 195 to 219 ms, **1.4 to 1.8 times**. Errors in the time left of 13 to 14% |
| `uncapped/ram`, at 0.4 | Three, in turn with the third release | | | 2.60, 2.45 and 2.49 CPU-s/GB, against its 2.73 and 2.70 (and 7.8 in cold memory): **8%** less (goal a fifth). **2.36**, 2.46 and 2.45 GB/s a node (goal 2.4). rclone was not run |
| `cpu-bound/busy`, at 0.6 | Three, beside seven other rows | | | Median 2.3 to 2.8 ms; p99 17 to 29 ms (goal 40 over idle). An earlier run on a busy machine had 1.95 times the idle median (goal 2) |
| `repair` | Three | 1.09 to 1.22 | 1.25 | Not measured on fast links |
| `thin-path/zone` | One, busy | 1.08 | 1.10 | |
| `thin-path/node` | One, busy | 1.09 | 1.10 | |
| `first/store-bound`, at under half the size | One, busy | 1.07 | | The named table took **1.36** times its own floor (goal 1.3) |
| `busy` | One, busy | **1.047** | 1.04 | p99 **37 ms**, against 14 idle (goal 20 over idle), and 3.00 requests to the store for each file. On an idle machine, 33c6362a had 10 ms against 4 |
| `busy/fifo`, at a fifth of the size | One, busy | **1.199** | 1.15 | p99 **113 ms**, against 13 idle (goal 40 over idle). On a quieter machine, 33c6362a took 1.16 to 1.17 with 89 and 105 ms |
| `busy/hot` | Three, on four busy cores | | | The restore gets 0.91, 0.92 and **0.89** of the rest (goal 0.9). The p99 is 16, 40 and 99 ms over idle (goal 100) |
| `after/hot` | Two, busy | | | 2.34 and **1.54** times the throughput within a minute (goal 2), with no failed request. It falls by a third [while a replica is copied](../cluster/spreading-load.md#on-the-simulated-clock) |
| `busy/hot/fifo` | Three, on four busy cores | | | **0.83, 0.89 and 0.86** of the rest. The p99 is 84, 66 and 64 ms over an idle one of 28 |
| `backup/busy`, at a fifth | One, 8 cores | | | 11.0 s; p99 **31 ms** |
| `tenants` | Three | 1.03 to 1.04 | 1.08 | A tenant is whole after a mean of 6.68, **7.02 and 7.04 s** (goal 6.68) |
| `herd` | Three | | | 115.7 to 117.5 s, against 116.9 and 117.1 s without the clients (goal 1.05 times). The slowest waiter learns in 0.9, **2.2 and 3.9 s** (goal 1). About six in seven listings of all tables are refused |

The journal has the details for [disks and clients](../restore/disk-queue.md), [paths](../restore/file-sources.md), [repair](../cluster/repair-speed.md),
[tenants](../restore/groups-and-ranks.md) and [the herd](../scale/rush-of-clients.md).

## When tables serve

Cells have `all_tables_ratio` from `lab bench ROW --scale S --policy P`: the time until every table serves, over the floor. The job's end is in brackets, unless it stands above.
Unmarked cells are single runs, three at a time, except for `dense/slow`, which shared a busy machine. Unmarked restores elsewhere on this page may have had three ready copies, unless they say when tables served.

| Row | The default | `one-copy` | Their goals | `three-copies` |
|---|---|---|---|---|
| `even` | † 0.706, 0.703, 0.708 | † **0.415, 0.411, 0.402** (1.046 to 1.051) | 0.72, 0.40 | † **1.047, 1.107, 1.060** |
| `disk/large` | † 0.711, 0.710, **0.889** | **0.406** (1.037) | 0.72, 0.40 | 1.023 |
| `disk/many` | † 0.715, 0.717, **0.721** | **0.412** (1.051) | 0.72, 0.40 | 1.044 |
| `weak/small` | † 0.732, 0.714, 0.723 | | 0.78, 0.45 | |
| `weak/large` | † 0.713, 0.711, 0.716 | | 0.78, 0.45 | |
| `unequal/half` | † 0.732, 0.704, **1.04** | 0.392 (1.039) | 0.78, 0.45 | 1.033 |
| `dead-node` | † 0.736, 0.729, 0.730 | 0.392 (1.062) | 0.78, 0.45 | **1.043** |
| `busy` | † 0.711, 0.708, 0.707 | | | |
| `slow-node` | ‡ 0.706, 0.707, 0.715 | | | |
| `flaky-store` | ‡ 0.722, 0.717, 0.727 | | | |
| `throttle-burst` | ‡ 1.00, 1.07, 1.01 | | | |
| `store-bound` | ‡ At the job's end | **1.056 (1.056)** | | **1.079** |
| `request-bound` | **1.109 (1.109)** | **1.074 (1.076)** | | **1.101** |
| `dense/slow`, at 0.15 | 0.686 (1.048) | | 0.78 | |
| `dense/slow`, at 0.03 | 0.696 (1.055) | | 0.78 | |

The causes of the late runs of `disk/large`, `unequal/half`, and `even` with three copies are not known.
The disk rows' runs with one copy are from before the second pass learnt to wait for the first's syncs; since then, at half scale on a busy machine, they have served at 0.39 to 0.40.
In `dense/slow` at scale 0.03, on four cores, a node's memory peaked at 166 MB, 1.22 times its peak in the job's first half, and its log folder at 51 MB, with a growth of 0.71 (goals 1.25).
The log's figure depends on the seed: another gave **1.37**, with 49 MB. At 0.15 a node's late replicas kept at most 30 MB of log; memory has not been measured there with today's cache.
Short of CPU, a run at 0.03 served at **1.59** and ended at **1.60**, and one at 0.08 on five cores had not ended at about **1.5**.

One run of `dense` at scale 0.4, on 27 quiet cores, put 288 GB on each node in 423 s. The longest request took 3.3 s in the failover, and 41 ms in the other stages (goal 1 s). Nodes peaked at 1.56 GB (goal 4 GB).
It was stopped during the backup, so it has no figures for that stage and no read-back. At scale 0.05, with the caches filled first, a backup took a node from 1.32 to 1.92 GB. Neither `dense` row has run at full size.

With one copy, the node of `dead-node` dies after the last table has opened, so its shards' wait is not in the figure.

## Single operations

Three runs on an idle machine. The first two rows are `lab bench busy --seed 1`, from before tables opened early. The others use `up --nodes 6 --zones 3`,
`go test ./client -bench OneKey -cluster DIR`, and a folder from `lab gen --tables 200 --files 600 --bytes 2GB`.

| What | Each run |
|---|---|
| A restore beside clients, over the floor | 1.033, 1.040, 1.044 |
| Those clients' p99, ms | 9.3, 9.8, 10.7 |
| One get of 100 bytes, ms | 0.82, 0.87, 0.90 |
| One put of 100 bytes, ms | 1.73, 1.83, 1.91 |
| One get of 1 MiB, ms | 5.2, 5.3, 5.4 |
| One put of 1 MiB, ms | 24.3, 24.9, 26.2 |
| 50 runs of `table create`, s | 1.8, 1.8, 1.9 |
| 50 runs of `table drop`, s | 2.4, 2.6, 2.6 |
| A restore from that folder, s | 3.7, 4.6, 5.9 |
| `verify`, s | 10, 13, 25 |
| `export`, s | 44, 48, 48 |

The restore ran after the puts of 1 MiB. Without those it took 2.3, 2.5 and 2.5 s.

## Conditions and batches

Three runs, with `up --nodes 3` and the client on six cores of an idle machine, and tables of one shard. The command is
`go test ./client -bench 'Conditions|ManyKeys|Forwarded|Load' -cluster DIR -pairs FILE`. The file has Debian's `Packages` 20 times: 1.27 million pairs, 1.02 GB.

| In Go | One caller, ms | 64 callers, a second |
|---|---|---|
| `Put` | 1.1-1.5 | 11,800-15,400 |
| `PutIf` | 1.2-1.7 | 9,600-10,800 |
| A batch of a condition and ten puts | 1.3-1.9 | 6,000-7,000 |
| `Get` and `PutIf` of one shared key, until it succeeds | 1.8-2.8 | 260-300 |

| Many keys | Write | Read |
|---|---|---|
| Go, 10 values of 100 bytes, ms | 2.3-2.7 | 0.7-0.9 |
| 1,000 of them, ms | 6.8-7.8 | 4.0-4.3 |
| 100,000 of them, ms | 279-292 | 102-134 |
| 64 values of 1 MiB, ms | 1,090-1,240 | 266-314 |
| gRPC through a node, one value of 100 bytes, ms | 1.5-1.7; `Commit` with a condition 1.5-1.7 | 1.0-1.1 |
| 5,000 of them, ms | 23-26; `Commit` with 5,000 conditions 47-52 | 18-21 |
| Commands: `put --if-value`, or a `batch` of two, ms | 21-26 | |
| `load` and `get` of 1,000 of the file's pairs, ms | 55-57 | 34-43 |

## Loads and backups of written data

`load` of Debian's `Contents`, and its `Packages` 16 times, in key order: 8.3 million pairs, 1.44 GB. Then `backup` to a folder. Three nodes and the command shared six cores of a busy machine, with the data in RAM.
The fifth release took turns with 77f67b4f. CPU includes the command. The journal has [each change's gain, and the cause of each miss](../cluster/write-path.md).

| | Fifth release | Now | Goal |
|---|---|---|---|
| `load`, CPU-s/GB | 95, 92, 99 | 46, 47, 41: **0.48, 0.51** and 0.42 times | 50, and 0.47 times |
| `load`, MB/s | 32, 59, 53 | 88, 111, 132 | |
| `backup`, MB/s of keys and values | 83, 108, 104 | 285, 309, 400: 3.4, **2.86** and 3.8 times | 250, and 2.94 times |
| On four cores: a third of the pairs, shuffled, into 14 restored shards, CPU-s/GB | 210, 190 | 152, 153 | |
| On four cores: getting 1,000 cached keys, ms | 14.4 to 17.0 | 7.5 to 8.6 | The fourth release's 8.2 to 8.5 |
| 5,000 through a node, ms | 39 to 44 | 27.5 to 30.7 | Its 25.2 to 29.6 |

## Beside etcd

`taskset -c 0-5 longshore lab compare Packages --etcd PROGRAM`: 1 GB of Debian's `Packages`, beside etcd 3.4.16. Three runs on six cores of an idle machine, with all data on one disk.
Runs differ by up to half, and etcd's large puts by more. The journal has [the cause of each miss](../cluster/client-throughput.md#the-goals-that-are-missed).

| | Longshore | etcd | Times etcd's, in each run | Goal |
|---|---|---|---|---|
| Load, MB/s, in the fifth release or earlier | **96-128** | 37-50 | 3.5, **2.1**, **2.0** | 150, and three times etcd's |
| Puts of 1 MiB a second | 85-103 | 42-127 | 2.4, **1.0**, **0.7** | Twice etcd's |
| YCSB A, calls a second | 10,800-13,000 | 6,300-7,400 | **1.76**, **1.96**, **1.61** | Twice etcd's |
| YCSB C | 17,200-26,500 | 5,500-7,200 | 3.7, 3.5, 2.8 | Twice etcd's |
| `export`, MB/s | **297-438** | | | 500 |
| `scan`, MB/s | **348**-515 | | | 500 |
| Dropping 1,000 tables in one command, s | 0.08-0.20 | | | 1 |
| Largest server, MB, mapped files included | 475-482 | 6,000-6,300 | | |

The figure for `export` is from before changes that save [over a third of its CPU](#fast-hardware).

## Recovery points

Three nodes, on 4 cores of a busy Xeon. `layers/backup` and the figures for untouched files have three runs, `encrypted` has two and the others one. The tables' totals were compared on every replica, in place of reading every key back.

| Row | `--scale` | Figure | Goal |
|---|---|---|---|
| `layers/restore/even` | 0.2 | 1.06 times the floor | 1.10 |
| `layers/restore/store-bound` | 0.2 | 1.08 times the floor | 1.10 |
| `layers/after`, which is also `layers/restore/uncapped` | 0.2 | **1.74 times** a plain restore's CPU per GB on disk. With change lists alone, it was 1.67 there and 1.40 in RAM | 1.3 |
| | | 0.007% rewritten in the next 10 s, on disk | 1% |
| | | Reads' p99 1.01 times a plain restore's, in both | 1.5 |
| `layers/backup` | 0.25 | Stores 0.82 times the changed bytes, and reads 0.08 of the base | 1.2, 0.1 |
| A full point of untouched files | 0.2, 0.25 | **5.7 to 6.2** CPU-s/GB with the 32 MB files of `layers/after`; **9.8 to 10.4** with the small ones of `layers/backup` | 3 |
| A plain backup of them | 0.2, 0.25 | 2.3 to 2.4; **6.8 to 7.9** | 3 |
| `encrypted` | 0.25 | **1.12 and 1.06 times** the time, and **1.08 and 1.11 times** the CPU, of a plain restore | 1.05 |

`points/scattered --nodes 3` has one run at each size, on a quiet machine with eight cores. Each figure is that of the worst point. The rows marked † are from before nodes read old values all through the interval.

| | A steady point | After a restart | A disk's time | Newest point's age | Shards compared | Last point |
|---|---|---|---|---|---|---|
| Goal | 15 s | 15 s | 15% | 90 s | 0 | 8 s |
| `points/scattered`, 45 GB a node † | 2.2 s | 10.1 s | 12% | 70 s | 0 | 2.8 s |
| `points/scattered`, 180 GB a node | 2.7 s | 6.8 s | 8.4% | 67 s | 0 | 3.0 s |
| `points/scattered`, 720 GB a node † | 10.7 s | **25.6 s** | **22%**: 35,800 operations, 766 MB | 85 s | 0 | 5.3 s |
| `points/shards` | **16.5 s** | | | | 0 | **14.0 s** |
| `points/shards --scale 0.3` | 7.6 s | | | | 0 | 5.6 s |

The full `points/shards` has one run, at addf1fde, in which 150 nodes shared 32 quiet cores. A point took 1 CPU-second of each node, and 18 to 20 of the leader. Later changes have about halved the leader's serial part.
The smaller run has those, on 32 busy cores. Its first figure includes about 2 s for finding every object, as a single backup does.
On a simulated clock, the newest point is never over 67 s old when a node, a zone or the leader fails for 40 s, in any phase of a point.

`layers/every` has one run at each size, from before points were stored as slices. The smaller one had four cores of a busy machine. Writes held is the longest that any node held them, in any point, the first included.

| Shards, nodes | Writes held | Shards read, over those written | Newest point's age | Write rate | The first, full point |
|---|---|---|---|---|---|
| Goal | 100 ms | 1.05 | 90 s | 15% lower | |
| 14,000 on 15 | 15 ms | 1.00 | 62 s | 4% lower | 34 s |
| 140,000 on 150, on 32 quiet cores; a limit of 7 minutes stopped it in the final read-back | 20 ms | 1.00 | 62 s; **112 s** until the second point | Not printed before the limit | 100 s, of which the cut took 6.5 and the copy 40 |
| 140,000 on [150 one-core machines](../scale/real-machines-third-time.md#the-same-machines-with-140000-small-shards), with like writers; that build also read the shards that moved | 45 ms | **3.4 to 9.4** | Not measured; 113 s when the first point ended | 7% lower | 113 s. Its cut took 3.7 s |

| `go test -bench` | Figure |
|---|---|
| `AnEditedPoint` in `backup`: 1,400 of 1.1 million files change | A point's manifest takes 0.5 to 0.7 s. Over 100 points, each stores 0.2% of it if the same files change and 5.8% if random ones do, and a root of 230 kB |
| `ASlicedPoint` in `backup`: all of 148,000 shards are written, and a sixtieth of 1.2 million files folded | A point stores **18 MB** of manifest, for a goal of 15: 10.3 for slices and 7.8 for the fold. That takes 3.6 s on busy cores, with the making of its input. The root has 690 kB. A new leader reads the whole manifest, with its 4.4 million slices, in 13 s |
| `ADayOfPoints` in `internal/storage/repository`: 1,440 small points, 20 ms a request | Listing takes 1.1 s. Pruning half takes 21 s, with the roots deleted one at a time |

## Standbys and the outage

Each row has one run, on a quiet machine with eight cores unless it says otherwise. The first are the planned move that ends `follow/steady --nodes 3`. The rows marked † are from before nodes read old values all through the interval, and lack their read-back; the one with a move back is `switch/planned --nodes 3`.

| Planned move | Outage (goal 60 s) | Last point | Promotion | An answer from every table | Clients' p99 afterwards, over the usual (goal 2) |
|---|---|---|---|---|---|
| 45 GB a node | 5.6 s | 2.9 s | 2.3 s | 0.02 s | |
| 180 GB a node | 6.2 s | 3.5 s | 2.3 s | 0.05 s | |
| 720 GB a node † | 24 s | 14.4 s | 8.4 s | 0.7 s | |
| 720 GB a node; and back † | 9.4 s; 10.4 | 5.0 s; 4.2 | 3.3 s; 5.4 | 0.5 s; 0.4 | **3.1**, and 2 of 54,000 requests failed; 0.2 |
| 24,700 shards on 6 nodes; and back | 17 s; 21 | 7.5 s; 8.4 | 4.8 s; 6.1 | 4.1 s; 4.6 | 0.2; 0.7 |
| 148,000 shards and 64,000 tables on 36 nodes and 32 cores; stopped before the move back and the read-back | 24 s | 10.7 s | 5.3 s | 6.5 s | 0.5 |

Before the outage, `freeze` waited 3 to 90 s for the standing backup, while clients wrote. The usual p99 is that of a minute in which the same cores also add and apply a point.

| Unplanned move | Outage | Goal |
|---|---|---|
| 11,800 shards, on eight busy cores | 4.9 s | 30 s |
| 24,700 shards, with the leading coordinator killed | 11.8 s, and a p99 of 1.1 times the usual | 45 s |
| 22 GB a node, with the leading coordinator killed | 6.7 s | 45 s |
| 22 GB a node, with one dead | 7.2 s | 45 s |

| `follow/steady --nodes 3` | Points behind | Downloaded over stored | The busiest disk's time |
|---|---|---|---|
| Goal | 2 | 2 | 15% |
| 45 GB a node | 1 | 0.98 | 13.9% |
| 180 GB a node | 1 | 1.00 | 10.2% |
| 720 GB a node † | 1 | 1.00 | 13.7% |

Those are the first minutes. Compactions into deeper levels will add to them, as at the source, and have not been measured.
Over 1,000 points on a simulated clock, the two clusters' messages grew by 3% from the second fifth to the last, their bytes by 5%, and their requests to the store by 11%.

## Rollbacks

Each row is one run on eight quiet cores, with thin disks of 55 MiB/s, and **none is at full scale.** Ratios are to loading three copies. The runs without † lack one change, by which compactions wait for the switch; it took a third off the pause in [a smaller run](../restore/rollback.md#where-the-time-goes).

| `lab bench` | Table | Patch | Pause | Time | Its ratio | Downloads | Writes | Room |
|---|---|---|---|---|---|---|---|---|
| `rewind/tenant --scale 0.05` | 1.9 of 72 GB | 17 MB | 1.1 s (goal 3) | 15 s | 0.87 | 0.33 | 0.038 | 0.016 |
| `rewind/uniform --scale 0.2` | 72 GB | 654 MB | 37 s | 279 s | 0.45 | 0.33 (one copy) | 0.052 (goal 0.1) | 0.016 (goal 0.1) |
| `rewind/clustered --scale 0.25` | 90 GB | 818 MB | 63 s | 79 s | **0.10** (goal 0.05) | 0.004 (goal 0.05) | 0.043 | 0.020 |
| `rewind/clustered --scale 0.5` | 180 GB | 1.6 GB | 173 s | 221 s | **0.14** | 0.004 | 0.048 | 0.019 |
| `rewind/uniform --scale 0.25 --nodes 3` † | 45 GB | | 35 s | 333 s | 0.43 | 0.33 | 0.044 | 0.013 |
| `rewind/clustered --scale 0.25 --nodes 3` † | 45 GB | | 32 s | 44 s | **0.057** | 0.003 | 0.037 | 0.015 |

In `rewind/tenant`, the other tenants' p99 was **3.9** times the usual 7.6 ms (goal 1.5). The pause grows with the patch, and in `rewind/clustered` faster than that. At 360 GB, `rewind/uniform` would close its table for three minutes or more, and the disks allow no less than 95 s.

`diff` on three nodes in RAM, with four busy cores in all, three runs each:

| Tables | As restored | With 1% of the keys changed |
|---|---|---|
| One of 100 kB | 0.03 to 0.04 s | 0.04 s |
| 5,000 of 4 kB | 0.5 to 0.6 s | 0.6 to 0.7 s |
| One of 1 GB | 0.04 s | 3.2 to 3.7 s |

## Fixed costs

One to three runs on a busy machine.

| What | Cost |
|---|---|
| An idle node, in a cluster of nine | 0.8 to 0.9% of a core |
| A node's peak memory in `memory/base` | 91 MB |
| Catalog bytes per table, with 64,000 | 60 |
| `many-shards`, three runs on 32 quiet cores | 21.0, 19.9 and 21.9 s (goal 22), with no replica moved. Just afterwards a node uses 0.7 to 0.9% of a core (goal 1%), and failover takes 1.4 to 2.4 s. At its worst, the time left was wrong by 27 to **100%** |
| `many-shards/1m --scale 0.1`, one run on a quiet machine: ten nodes of 33,000 replicas | 41 s. A node peaks at 561 MB in the restore and idles at 1.4% of a core. Failover takes 4.9 s |
| `thousand`, one verified run on 32 quiet cores, at eb3e1dcf | 137 s, or **1.51** floors (goal 1.08). Only 5% had loaded after 33 s, and then the links were the limit. **4%** of the replicas moved, and no node was named. It needs 32 free cores and 128 GB: on a host that withheld a quarter of the cores, nodes lost touch and the job **had not ended after 400 s**. [The journal](../scale/a-thousand-nodes.md) has earlier runs |
| The leader's longest hold of its lock, with 1,000 nodes and 1.1 million shards (`BenchmarkLeaderAlone`) | 57 ms of CPU (goal 100), and 1.4 kB of live heap a shard |
| `many-shards/1m`, one run on 8e12f085 | The job took **257 s** (goal 150). **Not verified**: the run was stopped in the read-back. On 9a20f0b the leader peaked at 5.1 GB (goal 6) and a node at **749 MB** (goal 700). On efab675, a node then used **4 to 14%** of a core (goal 2% when idle), and failover took about 7 s (goal 10) |
| `many-shards/uneven`, one run, not read back | The restore took 86 s. After the restart any key answered within a second from 9.8 s on (goal 10), and all shards were listed as serving after **17.5 s** (goal 15). Look-ups had a p99 of 17 to 78 ms, and **153 ms** as a zone returned (goal 100). `status` took up to 91 ms, and **1.2 s** under a new leader (goal 0.2) |
| `overload/2-cores`, one run on twelve cores of a busy machine | 100% of the requests succeed in the cut, 99.7% after it and 100% after the restart (goal 99%). The last failures began 9.7, 11.0 and 16.3 s into those stages. No node had over 113 sockets at a stage's end |
| Replacing 64,000 tables on four nodes beside 40 writers; three runs on 32 quiet cores | 4.5 to 5.2 s; the slowest put 0.22 to 0.25 s |
| Dropping 1,000 tables that lie apart, in the same runs | 0.57 to 0.82 s (goal 1) |

## Real data

`longshore lab bench real/ROW --input FILE`, with a static cgo build, on an input repeated to about 3.7 GB of keys and values. CPU is per such logical GB. The inputs come from Debian 12:

| Input | Pairs | Stored, as a share of the logical bytes |
|---|---|---|
| small | The `Contents` indexes: a path, and its package | 0.12 |
| rows | The `Packages` index: four JSON records for each package | 0.24 |
| blobs | The Linux 6.1 source: a path, and the file | 0.18 |

Four benchmarks ran side by side on one machine and its disk, each on eight vCPUs. Ranges are of three runs, and single figures of one.
The goals of `store-bound` are two thirds of the first release's times.

| Row | small | rows | blobs | Goal |
|---|---|---|---|---|
| `store-bound/import`, s | 5.9 | **12.3** | 8.7 | 6.0, 10.4, 9.1 |
| `store-bound/backup`, s | **5.7** | **9.8** | **8.8** | 5.4, 9.5, 8.1 |
| `uncapped`, CPU-s/GB | **2.83 to 3.23** | **4.3 to 4.5** | **3.2 to 3.4** | 2.8, 4.0, 3.0 |
| `uncapped`, s | 1.6 to 2.0 | 2.6 to 2.7 | 2.0 to 2.3 | |
| `rocksdb`, s and CPU-s/GB | 1.5 to 1.6; 2.5 to 2.6 | 1.9 to 2.1; 3.4 to 3.6 | 1.7 to 2.1; 2.8 to 3.1 | Faster than the next row |
| RocksDB 7.8.3 | 3.0 to 3.6; 3.8 to 4.3 | 3.8 to 3.9; 5.1 to 5.5 | 2.2 to 2.6; 1.8 to 2.0 | |
| Writing the backup with `backup`, CPU-s/GB | 13.3 | 14.7 | 9.8 | |

- RocksDB is not a cluster. Its `ldb` tool restores each copy of the input three times with the backup engine, checks CRC-32C, and counts the pairs once without hashing them. Each of those is a process
  of its own (268 for rows), and its final `sync` also waits for the neighbouring benchmarks, so the ratios of time flatter Longshore somewhat. On blobs RocksDB uses less CPU.
- Without cgo, `uncapped` on rows takes 4.8 to 6.2 CPU-s/GB.
- `real/disk` on rows took 11.8 s in each of three runs on a busy machine.

| Benchmark, one run on a busy machine | Result | Goal |
|---|---|---|
| Gets on 22,000 files of 33 MB, with a cache of 2 GB | 34 KB read for each uniform get, and 20 KB for Zipf. On the first release's files, **67** and 43 | 64 KB |
| Their p99, with the files in the page cache | 450 and 281 µs: **2.6 and 3.6 times** that on 32 files | 2 times |
| A backup of 36 TB, bookkeeping only | 1.12 million files; 310 MB on the coordinator | 1.1 million; 1 GB |
| `lab soak` for 61 minutes | 149 rounds. From the second quarter to the last, descriptors and times stayed level; each process gained 5 MB of memory, and 4 to 8 MB of logs on disk | Flat |

The journal has [the profile and each change's own gain](../restore/real-data.md), and [the same for gets](../restore/dense-node.md).

## Fast hardware

CPU-s per GB, in turn with the fifth release on four busy cores that the nodes and the store shared. The share is of the medians.
The restores are of 1.5 GB of generated files, per GB of each replica, and of 4.4 GB of real keys and values, over HTTPS to ext4, with `up` and `restore`. `lab bench https` and `real/uncapped` run the like.
The commands are `lab bench real/commands --scale 0.4`, on 1.47 GB of Debian's `Packages` and of paths.

| What | Runs | Fifth release | Now | Share | Goal |
|---|---|---|---|---|---|
| Restore, 32 MB files | 6 | 2.8 to 3.6 | 2.3 to 3.0 | **0.87** | 0.80 |
| Restore, 400 kB files | 6 | 3.8 to 4.5 | 2.9 to 4.9 | **0.97** | 0.80 |
| Restore, real data | 6 | 2.6 to 3.2 | 2.3 to 3.3 | **0.95** | 0.82 |
| `verify` | 3 | 9.1 to 10.3 | 4.1 to 4.6 | **0.47** | 0.43 |
| `export` to a file | 3 | 17.8 to 18.9 | 10.4 to 11.7 | **0.61** | 0.50 |
| `import` | 3 | 21.2 to 22.6 | 13.4 to 14.2 | 0.65 | 0.67 |

The last two restores differ by less than the noise, and in RAM a restore is level with the release. The journal has [the profiles, and what stands in the way](../restore/fast-hardware.md).

## Import

On a busy 32-vCPU Xeon with `GOMAXPROCS=4`, writing to RAM. CPU time includes the system's, and is per GB of keys and values. The versions took turns.
The pairs are 1.38 GB of Debian's `Packages` and of paths. The orders are 8 million generated rows of eight columns, 2.0 GB, or a quarter of them as text.

| Input, CPU-s/GB | Fifth release | Now | Goal |
|---|---|---|---|
| Pairs, not sorted | 37.9, 33.4, 33.0 | 24.6, 22.7, 22.8: 0.65, **0.68, 0.69** of that | 0.67 |
| Pairs, sorted | 29.0, 29.6, 28.3 | 15.6, 14.8, 14.6 | 0.67 of the release's |
| Orders as CSV; as JSON; not sorted | 26.2; 35.1 | 20.9; 30.5 | |
| Orders as Parquet, sorted; not sorted | Refused | 17 to 18; 26 | |

With 3.2 million rows of Parquet from a bucket, memory peaked at 650 MB if they were sorted and 460 MB if not, and with ten times the rows at 690 and 460 MB. Told that it had 256 MiB, it used 218.

Parts were processes with `GOMAXPROCS=1`, at a load average of 70 to 95. They read 7.8 GB of orders, as Parquet, from `lab store --latency 30ms --conn-bandwidth 100MB/s`, and wrote there. Nothing has run on several machines.

| Parts | Seconds, with the join | CPU-seconds of all parts | Goal |
|---|---|---|---|
| One | 87, 87, 85 | 74, 75, 74 | |
| Eight | 14.6, 15.9, 13.4: **5.9, 5.5** and 6.4 times as fast | 77, 82, 80, which would allow 7.3 to 7.7 times | 6 times |

The journal has [the libraries compared, and each change's own gain](../testing/importing-parquet.md).

## Many machines

Virtual machines of one core and 4 GB in three zones, with coordinators and stores on machines of their own. Traffic went through tunnels
that use a node's core, and the machines differ in speed by up to a factor of three. Tables share file bodies ([the lab](../../internal/lab/README.md) explains why that gives nodes
no advantage). Each figure is one run with 256 MiB shards.
The journal has the commits and causes [of the first row](../scale/real-machines-third-time.md), [of the next two](../scale/real-machines-again.md), and [of the others](../scale/many-machines.md#the-fourth-round-unequal-links-and-capped-disks), which date from before the third release.

| Run | Result | Goal |
|---|---|---|
| 150 nodes with 55 MiB/s disks; 466 GB, 64,000 tables, 1.1 million files; clients | 173 s, or 1.07 times the floor; all tables served at 0.73; 2% of the replicas moved. Puts: median 21 ms, p99 134 ms, no errors | 1.12, 0.80; 250 ms |
| 12 such nodes; 37 GB in 88,000 files | 1.12; all served at 0.73; p99 178 ms | The same |
| 12 such nodes; 37 GB in 1,100 files | 1.08; all served at 0.72; p99 154 ms | The same |
| 30 nodes, six capped at half speed; 151 GB | 227 s, or **1.26** times the floor of the mean bare download. It is 1.10 times the floor that allows for the balance bound | 1.08 |
| 150 nodes; 246 GB, the same counts; power cuts, partitions, two lost machines and clients | **124.5 s**. 12 of the clients' 2,790 rounds had an error, and none a wrong value | 121 s |

After the first and last runs, 1% of the keys were compared with the seed; after the last, 100 tables were also verified on every replica. The others had only the job's own read-back.

## 36 TB on thin disks

One run on 150 virtual machines of two cores, each with a [thin disk](../../internal/lab/README.md#thin-disks) and a store of its own, so **its time is no forecast**. The backup had 64,000 tables, 1.1 million files and 147,964 shards.
The leading coordinator was killed at 27%, and two nodes of one zone for good at 34%. The job's checksums matched, and so did a sample of 2.9 million keys. [The journal](../scale/real-machines-third-time.md#the-whole-36-tb) has the rest.

| What | Result | Goal |
|---|---|---|
| The job | 19m52s, or 1.085 times the time at the nodes' steady rate. All tables served after 15m28s. 18% of the replicas moved, nearly all before they had begun; 0.4% of the bytes were loaded again | 1.10 |
| Puts during it | Median 23 ms, p99 92 ms, slowest 356 ms; none failed | No stall over 1 s, but in a failover |
| A quiet minute afterwards | The slowest request took 336 ms | The same |
| A zone cut off, and back | For 20 s, puts waited up to 2.6 s, and 64 failed. As it returned, up to 0.75 s | The same |
| Every process killed and started | Clients were served after 14 s, but `status` listed some shards as unavailable for **43 s** | 15 s |

## A thousand nodes and a million tables

1,008 nodes shared 21 virtual machines, so each had a sixth of a core and 600 MB; coordinators had eight cores. The backup had a million tables in 1.1 million tiny shards.
Clients then sent 300 pairs of a put and a get each second, and no answer was wrong. Each figure is one run. [The journal](../scale/where-the-time-goes.md) has the commits, and where the time went.

| What | Result | Goal |
|---|---|---|
| The restore | **230 s, and 286** on slower machines. The leading coordinator is the limit; the nodes need about 55 s | 150 s |
| The leading coordinator is killed | No request fails. The p99 is under 2 s, and `status` waits 6.5 s | |
| A zone is cut off for a minute, and returns | From 10 s into the cut, 99.3% of requests succeed, but only **98%** for the first 20 s of that. Over 99.8% succeed after its return | 99% |
| Every process is killed and started | 98.5% succeed after 40 s, and all after 45 s | 99% after 45 s |
| Connections of a node | 69 at rest; up to **671** while a zone is cut off | 300 |

## 36 TB on 150 nodes: a projection

It has not been run on real disks. Three copies of 36 TB are 720 GB a node. On 55 MiB/s disks and beside clients, the first run above gave 53.9 MB/s a node from command to success.
At that rate **every table would serve after 2.5 hours, and the job would end after 3.7**. That assumes that three minutes' rate holds for hours. The run had much smaller files, and an earlier way of pacing disks.
With cores to spare, the links and the store set the time:

| Restore in | Each node's link and disk | The store, with shared downloads | The store, with direct downloads |
|---|---|---|---|
| 4 hours | 55 MB/s | 2.75 GB/s | 8.3 GB/s |
| 2 hours | 110 MB/s | 5.5 GB/s | 16.5 GB/s |
| 1 hour | 220 MB/s | 11 GB/s | 33 GB/s |

The table assumes 1.1 times the floor; disks that sustain
their rate; and a core for every 75 MB/s. With shared downloads a node also sends two thirds of what it receives.

## Not measured since the first release

The scheduler, the loader and replication have changed since these last ran at full scale, so [their figures](../testing/three-releases-compared.md#measured-only-on-the-first-release) are in the journal.

| Then | Rows |
|---|---|
| Met their goals | The comparison with the `classic` policy, `after`, `limit`, `first/largest`, `first/later`, `eight-jobs`, `takeover`, `plan` and `many-tables` |
| **Missed a goal** | `uncapped`, `first/second`, `memory`, `backup/even`, `tallowmere`, `thousand`, and a run on 900 machines |
