# Measuring it all again

The benchmarks were run again after the audit, and each round found something to fix. These are the commits of the first release's figures.
[The last section](#against-the-first-release) compares a later version with it.

| Code | Rows |
|---|---|
| f42dcfe, the final code | `request-bound`, `tallowmere`, `thousand`, `many-tables`, `plan`, `uncapped/disk` |
| da395f8, which differs only where the store throttles | The other rows of 30 nodes, `after`, `first`, `limit`, `eight-jobs`, `memory`, `many-shards` |
| 5bae17a, before [the seals](../cluster/holes.md) | `even` beside the baseline, and `uncapped/ram`. At da395f8, beside other benchmarks, `even` took 41.2 to 42.0 s |
| 06f38d3 | `classic` on 30 nodes except `busy`, on a machine that also ran `many-shards`; `uncapped/own-disk` |
| c7adcff to c4b968c, which are earlier | The single runs of `takeover`, `backup/busy`, and `classic` in `busy` and `tallowmere` |

The last fault tests, in order:

| Code | `lab chaos` | Result |
|---|---|---|
| 5bae17a | Seeds 92000 to 92199 | 92111 failed P1: [a lost log](../cluster/holes.md) |
| e58f3fe | The same; and 93000 to 93099 with only `corrupt`, `power cut`, `kill` and `fill` | 93049 never finished: [two damaged spans](../cluster/holes.md#two-damaged-spans-that-waited-for-each-other) |
| da395f8 | Both sets again | All passed |
| f42dcfe | 94000 to 94203 | All passed |

At e58f3fe, beside 15 chaos runs, the test suite failed once in `TestReadsAndWritesThroughAnyNode`, whose nodes were starved for over 3 s, [as before](../cluster/idle-groups.md#slow-is-not-stalled).
At da395f8, `tallowmere` took 123.0 to 128.8 s and [failed P5 once](../restore/false-slow-nodes.md#the-seconds-after-a-store-stops-throttling).

`busy` and `many-shards` first ran on a machine whose vCPUs waited 217 to 758 s for their host in each run, against 4 to 37 s on a quiet one. Three of those six runs missed a goal. We ran
both rows again elsewhere for that reason, and both sets are reported.

`first` with a small table missed 1.5 in two runs of six, by 0.1 to 0.2 s. They ran five at a time, beside others' set-up; on earlier code the same rows gave 1.25 to 1.39. We did not repeat them alone.

## A run that failed its check

This was [explained and fixed later](../restore/false-slow-nodes.md#waiting-taken-for-slowness). At the time we wrote:

`request-bound` with seed 52829106, beside three other benchmarks, took 1.12 x the floor and read every key back right. But it moved 17
replicas, and ended with a node at 44 replicas where 43 are allowed with no faults, and one at 15 leaders where 14 are. The five other runs of
the audit had skews of 1.002. No logs were kept. The count of ready tables stood almost still from 26 to 32 s, so the guess is that one node
lagged, was named as slow, and so loosened P5 to 1.25. The benchmark does not print whom a job names, and should. Whether that node was
really slow, or only lost its share of a throttling store, is open. So is whether c4b968c had a part in it.

The one full run of `tallowmere` under `classic` failed the same check, with skews of 1.20. Its nodes have low priority, and the machine's
load reached 500, so its 381 s is no fair figure either. The manual uses the 330 s that its requests need.

## A ratio that flattered us

We first ran three `after` benchmarks at once, and got p99 ratios of 0.06 to 0.57. The reference was spoiled: p99 after compaction was 33
to 119 ms, probably as the other runs were compacting just then. Alone, it is 4 to 7 ms, and the ratios are near 1. One run alone gave 244 ms
before compaction, while the machine's vCPUs waited 1,963 s for their host, against about 30 s in the others.

## Status calls and the takeover

Once the lab gave the coordinators priority over the nodes, the slowest status call in `tallowmere` fell from 0.12 to 0.52 s to 12 to 14 ms,
with no change to the call. So that gain is the lab's, and shows what coordinators on machines of their own would do.

In the last `takeover`, the job had 3.385 GB at 65.9 s and 3.528 GB at 68.4 s, so downloads lost nothing. One status call waited 1.9 s for
the new leader, whose first answer was 0.25 GB too low. The whole run took 126.7 s, against 120.0 to 124.8 s with no kill and no second job.

## The first release on thirty nodes

Ranges of three runs, with the goals of that time; misses are in bold. `even` had its data on disk, and it and `busy` had a machine to themselves.

| Row | Seconds | Over the floor | Goal | `classic`, s | Speed-up | CPU-s/GB | Node, MB | 50% and 99% of tables, s |
|---|---|---|---|---|---|---|---|---|
| `even` | 41.2 to 41.5 | 1.02 to 1.03 | 1.10 | 41.9 to 42.5 | 1.0 | 30 to 32 | 75 | 3.5, 10.1 |
| `store-bound` | 42.8 to 43.6 | 1.06 to 1.08 | 1.15 | 121.7 to 122.6 | 2.8 | 18 | 89 | 5.2, 23.9 |
| `request-bound` | 38.2 to 40.2 | 1.05 to 1.11 | 1.20 | 112.5 to 113.1 | 2.8 | 78 to 81 | 135 | 16.7, 35.1 |
| `slow-node` | 43.4 to 43.7 | 1.04 | 1.20 | 397 to 404 | 9.1 | 29 to 32 | 76 | 3.7, 26.7 |
| `dead-node` | 43.3 to 43.5 | 1.04 | 1.30 | 43.0 to 43.6 | 1.0 | 30 to 31 | 113 | 3.2, 9.0 |
| `flaky-store` | 41.6 to 42.6 | 1.03 to 1.06 | 1.20 | 101.5 to 102.2 | 2.4 | 29 to 30 | 82 | 4.5, 11.0 |
| `busy` | 41.4 to 42.0 | 1.03 to 1.04 | 1.25 | 42.5, one run | 1.0 | 59 to 73 | 94 | 3.2, 9.6 |
| `backup/even` | 16.4 to 16.8 | 1.22 to **just over 1.25** | 1.25 | | | 33 | 166 | 3.0, 15.2 |

Memory and table times are the worst run's; `classic` has no table ready before the end. CPU per GB is high because the links are slow
and the files small, so fixed costs dominate.

- Run alternately with `even`, [v0.1.0](../restore/baseline.md) took 41.2 to 41.3 s, with 160 MB a node.
- In `dead-node`, the nodes received 3.05 copies of the backup, against 3.01 in `even`. `classic` has Longshore's repair of
  dead nodes, which BR's policy does not, so that row flatters it.
- In `busy`, client p99 was 5.3 to 6.1 ms, against 2.4 to 3.0 ms idle and 61 ms under `classic`. On a machine whose host was overloaded, three more runs gave 17,
  **208 and 342 ms**, against 10, 26 and 77 idle. During a backup (`backup/busy`, one run) it was **17 ms, against 2.4 ms idle**.
- From a fifth of the way on, the time left was wrong by at most 9% in `even` and `slow-node` (the goal is 15%). In a run's last
  tenth, errors are measured against that tenth. It is worse elsewhere: up to 33% in `request-bound`, 26% in `store-bound`, 48% in
  `dead-node`, 59% in a backup and 71% in `tallowmere`. With no caps it is no guide: the error reaches 350% when the disk's burst ends.

## Against the first release

One lab, the newer commit's, ran both programs: `longshore lab bench ROW --program P --dir /dev/shm/D --json`. The release (773a026) and the newer commit took turns, the release first,
three times each with no warm-up, on a 32-vCPU EPYC machine that ran nothing else. Four rows ran at once and kept it 46 to 69% busy, but for one run noted below; seven at once had saturated it.
Each run had a new seed. All 48 runs passed their checks. Each cell lists the runs in order.

| Row | Code | Seconds | Over the floor | Copies received | Replicas moved | Error in the time left, % | CPU-s/GB |
|---|---|---|---|---|---|---|---|
| `even` | 773a026 | 41.37, 41.80, 41.16 | 1.025, 1.036, 1.020 | 3.009, 3.009, 3.009 | 0, 0, 0 | 5.4, 4.3, 6.8 | 34.1, 29.7, 29.1 |
| | 05ac6df | 41.16, 41.70, 41.35 | 1.020, 1.034, 1.025 | 3.016, 3.016, 3.016 | 2, 1, 0 | 18.5, 7.8, 14.5 | 30.0, 29.9, 29.9 |
| `unequal/half` | 773a026 | 82.07, 79.77, 79.63 | 1.810, 1.760, 1.757 | 3.009, 3.010, 3.010 | 21, 27, 27 | 87.9, 87.9, 87.5 | 36.2, 32.4, 31.5 |
| | 05ac6df | 47.69, 46.88, 47.03 | 1.052, 1.034, 1.038 | 3.020, 3.017, 3.017 | 111, 110, 110 | 6.2, 5.8, 4.4 | 31.7, 31.0, 30.9 |
| `unequal/spread` | 773a026 | 67.43, 68.95, 69.00 | 1.244, 1.272, 1.273 | 3.010, 3.009, 3.009 | 24, 19, 19 | 53.0, 56.4, 56.2 | 36.0, 32.4, 31.5 |
| | 05ac6df | 56.13, 56.15, 56.03 | 1.035, 1.036, 1.033 | 3.017, 3.017, 3.016 | 125, 130, 118 | 7.8, 4.5, 6.2 | 33.8, 32.8, 32.7 |
| `store-bound` | 773a026 | 44.62, 43.48, 44.10 | 1.106, 1.078, 1.093 | 3.013, 3.013, 3.013 | 1, 3, 3 | 32.6, 28.7, 37.2 | 22.9, 17.0, 16.4 |
| | 05ac6df | 42.90, 42.99, 42.74 | 1.063, 1.066, 1.059 | 3.038, 3.039, 3.036 | 59, 60, 42 | 37.8, 31.9, 38.2 | 25.6, 25.5, 24.9 |
| `order/half` | 773a026 | 80.89, 80.45, 80.87 | 1.784, 1.774, 1.783 | 3.011, 3.009, 3.010 | 24, 24, 24 | 88.0, 87.3, 88.0 | 38.6, 31.4, 30.7 |
| | 7d5322c | 46.95, 46.71, 46.71 | 1.035, 1.030, 1.030 | 3.018, 3.016, 3.017 | 120, 115, 117 | 4.6, 5.5, 6.2 | 30.4, 29.3, 30.3 |
| `brownout` | 773a026 | 52.87, 51.60, 51.37 | 1.127, 1.100, 1.095 | 3.014, 3.011, 3.015 | 17, 108, 99 | 67.6, 61.4, 55.8 | 38.0, 30.4, 29.6 |
| | 7d5322c | 49.69, 49.53, 49.35 | 1.059, 1.056, 1.052 | 3.041, 3.035, 3.038 | 188, 185, 184 | 4.9, 15.9, 14.3 | 32.4, 31.2, 31.9 |
| `slow-node` | 773a026 | 44.21, 43.66, 43.42 | 1.055, 1.042, 1.037 | 3.013, 3.010, 3.010 | 40, 44, 42 | 4.6, 6.4, 6.3 | 36.1, 29.0, 28.3 |
| | 7d5322c | 43.41, 43.21, 43.48 | 1.036, 1.032, 1.038 | 3.020, 3.023, 3.025 | 51, 47, 51 | 6.9, 10.9, 10.6 | 29.3, 28.8, 29.6 |
| `dead-node` | 773a026 | 43.52, 43.46, 43.26 | 1.043, 1.041, 1.036 | 3.052, 3.053, 3.048 | 34, 34, 34 | 14.6, 11.3, 9.2 | 37.0, 29.3, 28.6 |
| | 7d5322c | 43.31, 43.30, 44.14 | 1.038, 1.037, 1.058 | 3.056, 3.056, 3.058 | 40, 37, 49 | 15.7, 7.8, 17.3 | 29.9, 29.2, 30.1 |

`order_ratio` in `order/half` was 2.118, 2.090 and 2.038 for the release, and 1.184, 1.181 and 1.195 for 7d5322c.

- The release's first run of each set cost more CPU, probably because it was the first to touch the machine's memory. In the second set that run also kept the machine
  up to 86% busy, and its vCPUs waited 217 s for their host, against 1 to 78 s in the other runs. Leaving those runs out, CPU is level or up to 7% higher than the release's, and half as much again in `store-bound`.
- The gain is where links differ or change. In `even`, `slow-node` and `dead-node` the two versions' times overlap.
- The time left is less accurate than the release's in `even` and `slow-node`, and `store-bound` moves 42 to 60 replicas between equal nodes. Neither was traced.
- 05ac6df comes before [the CPU fixes](cpu-regressions.md), and 7d5322c after them.
- The jobs named one of the two slow nodes in `slow-node`, where the release named both, and none in `brownout`, where it named 3 to 14.
- `request-bound`, `throttle-burst`, `disk/large` and `flaky-store` were a third set, below.

### The third set, mostly cut short

The same method, with 8696c6a (with cgo; the release without). To fit the time we had, each run was stopped after 95 s, set-up and read-back included. That was too short:
**15 of the 24 runs were stopped before their check ended**, so they are unverified. The other nine passed. The vCPUs waited 499, 169 and 231 s for their host in the release's
rounds, and 368, 84 and 178 s in the others. The limit favours fast runs, so the set should be repeated without it. "Cut" gives the last progress line's time and share.

| Row | Code | Seconds | Over the floor | Copies received | Replicas moved | Error in the time left, % | CPU-s/GB |
|---|---|---|---|---|---|---|---|
| `request-bound` | 773a026 | cut (48, 97%), 39.47, cut (41, 99%) | 1.085 | 3.116 | 0 | 10.5 | 105.1 |
| | 8696c6a | cut (45, 99%), 40.13, cut (44, 99%) | 1.103 | 3.163 | 49 | 23.1 | 116.3 |
| `throttle-burst` | 773a026 | cut (58, 99%), 56.86, cut (56, 99%) | 1.282 | 3.015 | 7 | 698 | 32.9 |
| | 8696c6a | cut (46, 99%), 48.95, cut (49, 99%) | 1.104 | 3.052 | 19 | 100 | 35.2 |
| `flaky-store` | 773a026 | cut (41, 98%), 41.19, 42.24 | 1.021, 1.047 | 3.009, 3.010 | 0, 0 | 6.3, 7.1 | 37.3, 41.9 |
| | 8696c6a | cut (45, 100%), 42.43, 42.32 | 1.052, 1.049 | 3.016, 3.016 | 0, 0 | 9.5, 15.1 | 34.9, 46.0 |
| `disk/large` | 773a026 | cut (50, 100%), 39.77, cut (39, 99%) | 1.026 | | 0 | 31.9 | 4.6 |
| | 8696c6a | cut (39, 99%) all three times | | | | | |

In `throttle-burst`, the full rate returned after 12.44 s for the release and 0.10 s for 8696c6a. The manual keeps its earlier figures for `disk/large`.
