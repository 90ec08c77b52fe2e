# Thirty nodes, many shards and weak machines, against the third release

[The last section](#later-commits) has the newest runs. In the others, the third release (dc4270b) and efab675 took turns, the release first, with no warm-up, on a 32-vCPU EPYC machine that ran nothing else.
The lab of efab675 measured both: `longshore lab bench ROW --program P --dir /dev/shm/D --json`, with a new seed for each run.
Cells list the runs by turn. Every run that finished was verified, and no client had an error. [Performance](../../docs/performance.md) marks the missed goals.

## Links

The three rows ran side by side. The vCPUs waited 155, 7 and 1 s for their host in the release's turns, and 32, 10 and 1 s in the others.

| Row | Commit | Over the floor | All tables serve | Clients' p99, ms | Replicas moved | CPU-s/GB |
|---|---|---|---|---|---|---|
| `even` | dc4270b | 1.023, 1.033, 1.021 | The same | | 0, 1, 0 | 38.6, 32.4, 31.5 |
| | efab675 | 1.026, 1.039, 1.024 | 0.700, 0.710, 0.699 | | 0, 0, 0 | 32.6, 34.5, 32.6 |
| `busy` | dc4270b | 1.052, 1.049, 1.045 | 1.052, 1.048, 1.045 | 92, 57, 38 | 12, 5, 6 | 61.2, 55.2, 53.7 |
| | efab675 | 1.056, 1.043, 1.041 | 0.716, 0.711, 0.712 | 50, 35, 46 | 0, 0, 12 | 55.2, 58.0, 54.5 |
| `busy/fifo --scale 0.2` | dc4270b | 1.476, 1.281, 1.307 | The same | 247, 218, 229 | 19, 8, 8 | 97.3, 80.5, 78.1 |
| | efab675 | 1.173, 1.184, 1.179 | 0.795, 0.792, 0.792 | 225, 350, 253 | 0, 0, 0 | 75.9, 80.2, 73.1 |

`busy/fifo` ends sooner than in the release, but its p99 was higher in two turns of three.

`many-shards` then ran alone, on efab675 only, since the release does not finish it in 500 s. It took 27.7, 32.4 and 25.3 s and 614, 656 and 572 CPU-s/GB,
and moved 0.38, 0.58 and 0.53% of the replicas. An idle node then used 1.4, 2.0 and 2.2% of a core, up from 1.0% in earlier runs; that was not profiled.

## Disks and cores

Five rows ran side by side under `taskset`: `uncapped/ram` on eight cores, and each other on six. The host was contended: the vCPUs waited 702, 116 and 50 s
in the release's turns, and 124 and 58 s in the others, so the release's first turn is no fair comparison. There was no time for a third turn of efab675.
A dash is a run that the time limit stopped while it was loading, 73 to 94 s into the job.

| Row | Commit | Over the floor | All tables serve | Puts' p99, ms | Replicas moved | CPU-s/GB |
|---|---|---|---|---|---|---|
| `disk/large` | dc4270b | 1.043, 1.028, 1.019 | The same | | 1, 4, 0 | 8.39, 4.56, 4.43 |
| | efab675 | 1.020, 1.021 | 0.706, 0.716 | | 0, 0 | 4.98, 4.39 |
| `disk/many` | dc4270b | 1.046, 1.039, 1.039 | The same | | 5, 9, 7 | 14.97, 6.92, 6.60 |
| | efab675 | 1.030, 1.046 | 0.719, 0.718 | | 0, 0 | 7.55, 6.72 |
| `weak/small` | dc4270b | -, 1.615, - | The same | -, 444, - | -, 0, - | -, 6.43, - |
| | efab675 | 1.121, 1.121 | 0.762, 0.749 | 492, 401 | 0, 0 | 6.13, 5.70 |
| `weak/large` | dc4270b | -, 1.516, 1.381 | The same | -, 323, 267 | -, 0, 0 | -, 5.22, 4.68 |
| | efab675 | 1.135, 1.087 | 0.779, 0.747 | 389, 344 | 0, 0 | 5.01, 4.63 |
| `uncapped/ram --scale 0.4` | dc4270b | 18.1, 6.4, 6.2 s | | | 0, 0, 0 | 8.27, 2.69, 2.73 |
| | efab675 | 6.1, 5.2 s | | | 0, 0 | 2.57, 2.19 |

The `weak` rows end much sooner than in the release. Their puts are no faster, and in `weak/large` they are slower.

## A million shards

`many-shards/1m --seed 554011765` ran once, on efab675. The job succeeded in about 370 s. A limit of 530 s for the whole run stopped the lab while it read the keys back,
so the run is **not verified**. These figures come from its progress lines, and from `ps` every 24 s.

| Time into the job | State |
|---|---|
| 71 s | Nothing loaded yet |
| 191 s | 98% loaded; 169,000 of a million tables open |
| 299 s | 896,000 tables open |
| 347 s | All open; evening out replicas and leaders |

The leader peaked at 5.1 GB and the followers at 3.2 GB. The largest node held 710 MB near the end of the load, and 1,676 MB while the tables opened.
No fault had been injected, yet the job named several nodes as failing or away, and from 191 s on it gave at most 5 s as the time left.
The idle stage took 97 s, in which the leader used 2 to 5 cores and a node 4 to 14% of one. Failover took about 7 s. None of this was profiled.

## Later commits

Two more series followed the same method, each with the newer commit's lab. Every run in the tables was verified, and no client had an error. These rows ran side by side:

- On 2b7cad0: `even`, `busy` and `busy/fifo`. Then the other `even` rows, `dead-node` and `unequal/half`. Then the `disk` and `weak` rows, on six cores each, and `uncapped/ram`.
- On 648ead0: the last four rows.

In the first series the vCPUs waited 742, 5 and 2 s for their host in the release's turns, and 15, 4 and 29 s in the others. In the second they waited 90, 3 and 6 s, and 16, 73 and 13 s.
So the release's first turns are no fair comparison. The first working version, 92139d9, ran in the release's turns. A dash is a run that a limit of 100 or 120 s stopped.

| Row | Commit | Over the floor | All tables serve | CPU-s/GB | Error in the time left, % |
|---|---|---|---|---|---|
| `even` | dc4270b | 1.035, 1.036, 1.029 | The same | 40.0, 32.1, 31.4 | 6, 6, 7 |
| | 2b7cad0 | 1.031, 1.035, 1.043 | 0.706, 0.703, 0.708 | 33.2, 33.5, 34.9 | 12, 12, 11 |
| `busy` | dc4270b | -, 1.043, 1.042 | The same | -, 54.7, 53.5 | -, 8, 9 |
| | 2b7cad0 | 1.044, 1.036, 1.044 | 0.711, 0.708, 0.707 | 56.0, 57.4, 58.4 | 12, 14, 11 |
| `busy/fifo --scale 0.2` | dc4270b | 1.809, 1.324, 1.264 | The same | 113, 81.1, 75.1 | 37, 22, 14 |
| | 2b7cad0 | 1.199, 1.186, 1.175 | 0.794, 0.795, 0.787 | 78.5, 79.1, 81.4 | 7, 6, 12 |
| `even` | 92139d9 | 1.025, 1.026, 1.027 | The same | 31.4, 29.1, 30.1 | 14, 16, 15 |
| `even --policy one-copy` | 2b7cad0 | 1.046, 1.049, 1.051 | 0.415, 0.411, 0.402 | 31.9, 32.7, 32.2 | 11, 11, 10 |
| `even --policy three-copies` | 2b7cad0 | 1.047, 1.107, 1.060 | The same | 30.3, 30.3, 30.0 | 15, 46, 11 |
| `dead-node` | dc4270b | 1.043, 1.036, 1.049 | 1.03, 1.04, 1.04 | 34.6, 32.5, 33.3 | 17, 10, 15 |
| | 2b7cad0 | 1.051, 1.047, 1.042 | 0.736, 0.729, 0.730 | 32.8, 33.5, 32.9 | 11, 11, 11 |
| `unequal/half` | dc4270b | 1.040, 1.033, 1.030 | The same | 34.5, 32.2, 33.2 | 8, 8, 7 |
| | 2b7cad0 | 1.053, 1.039, 1.158 | 0.732, 0.704, 1.04 | 32.5, 33.2, 32.0 | 7, 7, 57 |
| `disk/large` | dc4270b | 1.023, 1.020, 1.018 | The same | 7.48, 3.92, 4.02 | 9, 9, 13 |
| | 2b7cad0 | 1.018, 1.017, 1.017 | 0.711, 0.710, 0.889 | 4.39, 4.11, 3.96 | 10, 13, 9 |
| `disk/many` | dc4270b | 1.033, 1.029, 1.036 | The same | 13.3, 5.81, 5.94 | 15, 13, 12 |
| | 2b7cad0 | 1.039, 1.043, 1.053 | 0.715, 0.717, 0.721 | 6.92, 6.15, 6.04 | 25, 8, 23 |
| `weak/small` | dc4270b | -, 1.535, 1.702 | The same | -, 5.43, 5.70 | -, 27, 63 |
| | 2b7cad0 | 1.064, 1.053, 1.057 | 0.732, 0.714, 0.723 | 5.41, 4.87, 4.74 | 19, 16, 15 |
| `weak/large` | dc4270b | -, 1.216, 1.387 | The same | -, 3.76, 4.12 | -, 40, 63 |
| | 2b7cad0 | 1.046, 1.042, 1.044 | 0.713, 0.711, 0.716 | 4.21, 4.13, 4.03 | 14, 13, 14 |
| `store-bound` | dc4270b | 1.065, 1.057, 1.067 | The same | 32.8, 22.9, 23.1 | 48, 39, 46 |
| | 648ead0 | 1.057, 1.069, 1.085 | The same | 26.0, 26.1, 26.2 | 52, 35, 30 |
| `slow-node` | dc4270b | 1.065, 1.040, 1.047 | The same | 39.0, 30.7, 30.2 | 5, 7, 9 |
| | 648ead0 | 1.049, 1.049, 1.047 | 0.706, 0.707, 0.715 | 32.5, 32.2, 32.8 | 10, 10, 11 |
| `throttle-burst` | dc4270b | 1.087, 1.117, 1.082 | The same | 37.9, 29.9, 29.4 | 79, 81, 95 |
| | 648ead0 | 1.055, 1.093, 1.050 | 1.00, 1.07, 1.01 | 35.8, 35.3, 35.7 | 50, 63, 47 |
| `flaky-store` | dc4270b | 1.098, 1.046, 1.037 | The same | 39.2, 30.5, 29.6 | 9, 18, 11 |
| | 648ead0 | 1.043, 1.052, 1.054 | 0.722, 0.717, 0.727 | 32.2, 32.4, 32.4 | 11, 6, 10 |

| Row | Commit | Clients' p99, ms | With no restore | Median, over that with no restore | Puts' p99, ms | Over that with no restore |
|---|---|---|---|---|---|---|
| `busy` | dc4270b | -, 36, 37 | -, 5.2, 5.0 | -, 2.6, 2.6 | -, 37, 41 | -, 6.9, 7.8 |
| | 2b7cad0 | 50, 47, 38 | 8.7, 5.0, 6.0 | 2.9, 2.5, 2.9 | 55, 53, 40 | 6.2, 11, 6.1 |
| `busy/fifo` | dc4270b | 470, 221, 223 | 35, 6.1, 6.2 | 8.3, 9.4, 10 | 434, 217, 223 | 13, 34, 34 |
| | 2b7cad0 | 447, 246, 319 | 7.9, 6.4, 6.7 | 12, 11, 12 | 416, 233, 275 | 43, 32, 37 |
| `weak/small` | dc4270b | -, 443, 313 | -, 120, 130 | -, 1.3, 0.91 | -, 413, 343 | -, 3.2, 2.5 |
| | 2b7cad0 | 193, 202, 196 | 130, 120, 120 | 2.2, 1.9, 1.9 | 224, 224, 210 | 1.5, 1.8, 1.8 |
| `weak/large` | dc4270b | -, 336, 274 | -, 130, 140 | -, 1.6, 1.1 | -, 345, 296 | -, 2.6, 2.0 |
| | 2b7cad0 | 195, 170, 171 | 110, 130, 130 | 1.8, 1.7, 1.6 | 219, 195, 195 | 1.8, 1.4, 1.4 |

Three runs of 2b7cad0 stand out: the third of `unequal/half` and of `disk/large`, and the second of `even` with three copies. Their seeds and logs were not kept, so the causes are not known.
With three copies, `half_tables_share` also missed its goal of 0.1 in the last two runs, with 0.182 and 0.152.

`many-shards` ran alone, on 2b7cad0 only. It took 26.4, 26.5 and 26.6 s and 596, 587 and 592 CPU-s/GB, and moved 0.10, 0.11 and 0.26% of the replicas.
An idle node then used 1.4, 0.8 and 2.3% of a core, and failover took 3.3, 3.9 and 4.5 s. The time left was wrong by up to 88, 13,000 and 22 times.

`uncapped/ram --scale 0.4` gave no figures on either commit. In the first series the script that collected them could not read its output, and in the second it printed none within a limit of 35 s.
