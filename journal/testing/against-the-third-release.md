# Thirty nodes, many shards and weak machines, against the third release

The third release (dc4270b) and efab675 took turns, the release first, with no warm-up, on a 32-vCPU EPYC machine that ran nothing else.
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
