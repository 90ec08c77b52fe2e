# Opening tables early, measured at full scale

[Opening tables with two copies](../restore/early-open.md) had figures only from single, scaled-down runs on a busy machine.
These runs ask whether the gain holds on 30 nodes, and what it costs against the third release.

## Method

The third release (dc4270b) and 90d066d took turns, the release first, three times each with no warm-up, on a quiet 32-vCPU EPYC machine.
Each commit was built with cgo and ran its own lab: `longshore lab bench ROW --dir /dev/shm/D --json`, with default settings and a new seed.

Each turn ran three rows side by side: `even`, `busy`, and `even --policy one-copy`. In place of the last, the release ran a second `even`, so that
both commits had similar neighbours. The machine was 59 to 77% busy. The vCPUs waited 11.6 s (release) and 7.2 s for their host in the first turns, and under 1 s in the others.

## Every run

All 18 runs were verified, and no client had an error. The floor was 40.34 to 40.35 s in each. Misses of a commit's own goals are in bold.

| Row | Commit | Turn | Seed | Seconds | Over the floor | All tables serve, over the floor | CPU-s/GB | Error in the time left, % |
|---|---|---|---|---|---|---|---|---|
| `even` | dc4270b | 1 | 693418924 | 41.80 | 1.036 | 1.036 | 36.7 | 10.3 |
| | | 2 | 976935743 | 41.27 | 1.023 | 1.023 | 30.2 | **16.8** |
| | | 3 | 882125855 | 42.07 | **1.043** | 1.042 | 30.6 | 5.6 |
| The second `even` | dc4270b | 1 | 916951848 | 41.22 | 1.022 | 1.022 | 36.8 | **19.0** |
| | | 2 | 73218506 | 42.00 | **1.041** | 1.041 | 30.3 | 9.8 |
| | | 3 | 673733900 | 41.17 | 1.020 | 1.020 | 30.6 | 12.5 |
| `even` | 90d066d | 1 | 548071273 | 41.24 | 1.022 | 0.697 | 32.1 | 7.8 |
| | | 2 | 841246010 | 41.49 | 1.029 | 0.701 | 32.0 | 8.5 |
| | | 3 | 298537645 | 41.76 | 1.035 | 0.699 | 32.0 | 4.3 |
| `even --policy one-copy` | 90d066d | 1 | 266604318 | 41.90 | 1.039 | 0.395 | 32.9 | 4.1 |
| | | 2 | 117536689 | 41.78 | 1.036 | 0.399 | 33.2 | 6.3 |
| | | 3 | 838415989 | 41.71 | 1.034 | 0.395 | 33.1 | 4.9 |
| `busy` | dc4270b | 1 | 719850881 | 42.27 | **1.048** | 1.048 | 56.4 | 4.8 |
| | | 2 | 787544312 | 42.34 | **1.050** | 1.050 | 50.9 | 9.7 |
| | | 3 | 662629036 | 42.32 | **1.049** | 1.049 | 51.4 | 8.3 |
| `busy` | 90d066d | 1 | 43485916 | 41.95 | 1.040 | 0.712 | 54.5 | 7.0 |
| | | 2 | 928096937 | 42.44 | **1.052** | 0.710 | 54.9 | 8.2 |
| | | 3 | 971277297 | 42.26 | **1.048** | 0.748 | 55.4 | 11.5 |

The release's run with seed 73218506 also missed `half_tables_share`, with **0.102** against 0.1.

| Clients of `busy`, by turn | p99, ms | Idle p99, ms | p99 over the allowed (goal 1) |
|---|---|---|---|
| dc4270b | **91.04, 761.54, 69.20** | 14.3, 7.2, 7.7 | **3.18, 44.2, 3.91** |
| 90d066d | **39.45, 29.28, 33.02** | 11.2, 8.2, 10.0 | **1.76, 1.61, 1.65** |

## What they show

- In `even`, every table serves after 28 s in place of 41 to 42 s, and after 16 s with one copy. The job ends within the release's range.
  One copy meets its goal of 0.40 by as little as 0.001.
- CPU per GB rose by about 5% in `even` and 8% in `busy`, judging by the second and third turns. The release's first turn cost more than any other;
  it was the machine's first run and waited longest for the host. The rise was not profiled, and the commits differ in much more than opening early.
- The clients' p99 was lower than the release's in every turn, but both commits miss the goal. The release's 762 ms was not investigated.
- Earlier runs of `busy` [on an idle machine](three-releases-compared.md) had a p99 of about 10 ms, so the neighbouring rows probably cause much of these misses.
  That is a guess for 90d066d, which was not run alone.
