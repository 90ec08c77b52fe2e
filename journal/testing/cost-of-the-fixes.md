# What the fixes after the fourth release cost

In [the last check](#the-last-check-at-70e80ae0), `even`, plain backups and single reads and writes were level with the fourth release (c3ae9b1d), and `busy` took under 1% longer.
By the medians, **`many-shards` took 23% longer, and the clients' p99 in `busy` was 60 ms against 39**. The ranges overlap in both, and no cause is known.
Bulk writes were level at 7fc7ebd1. Two fixes have a known cost, and both costs remain.

| Fix | Cost, by the medians | Last measured at |
|---|---|---|
| [Points find changes by SHA-256](../bugs/equal-hashes-hide-a-change.md) | A full point takes **79%** more CPU. The next takes **35%** more CPU, **15%** more time and 2.5% more bytes | 70e80ae0 |
| [A multi-get clones its iterator for each key](../bugs/multi-get-reads-ahead.md) | 1,000 keys take **38%** longer, and 5,000 through a node **56%** | 7fc7ebd1 |

The release and a later commit took three turns each, the release first, with no warm-up, on a 32-vCPU EPYC virtual machine that ran nothing else.
Each was built with `go build -o longshore ./cmd/longshore` and measured by its own lab, with the data in RAM. Cells list the runs by turn.
Every run not marked "cut" was verified, and no client had an error. The host had other tenants: "waited" is the seconds for which the vCPUs waited for it, in all.
Fixes after the commits below were not measured, nor were disks, standing backups, prunes or copies.

## Many shards

`longshore lab bench many-shards --seed 1 --dir /dev/shm/D --json`, alone.

| | c3ae9b1d | cf812725 |
|---|---|---|
| Waited | 43, 11, 2 | 21, 27, 2 |
| Seconds | 39.2, 30.4, 28.7 | 31.4, 33.4, 28.6 |
| CPU-s/GB | 862, 681, 640 | 687, 717, 631 |
| Replicas moved, % | 0.30, 0.23, 0.04 | 0.35, 0.34, 0.14 |
| Failover, s | 3.4, 3.8, 4.3 | 3.8, 3.2, 3.5 |
| A coordinator's peak, MB | 1,130, 1,103, 1,103 | 1,120, 1,161, 1,135 |
| A node's peak, MB | 188, 188, 184 | 193, 191, 187 |
| An idle node, % of a core | 2.7, 0.9, 0.8 | 2.3, 2.9, 1.4 |

The six times are in the order of the waits, whichever the commit.
**An idle node may cost more**: it missed its goal of 1% in all three runs, and the release in one. That is not settled. The figure also rises with the waits and the moves.
At `--scale 0.02` on a busy machine, the release had 0.67 and 0.60%, and 22fed8b4 had 0.67% twice, but three nodes would not show a cost for each peer.

## Restores and recovery points

`longshore lab bench ROW --seed 1 --dir /dev/shm/D --json`. The three rows ran side by side. `layers/backup` had `--scale 0.25`, and began 20 s after the others.

| Row | | c3ae9b1d | 7fc7ebd1 |
|---|---|---|---|
| | Waited, with the clients' calls below | 47, 8, 11 | 5, 21, 7 |
| `even` | Over the floor | 1.035, 1.032, 1.037 | 1.032, 1.032, 1.032 |
| | All tables serve | 0.707, 0.705, 0.703 | 0.705, 0.705, 0.704 |
| | CPU-s/GB | 41.0, 34.1, 34.8 | 33.6, 34.4, 34.1 |
| `busy` | Over the floor | 1.060, 1.051, 1.050 | 1.049, 1.054, 1.046 |
| | CPU-s/GB | 65.6, 57.8, 58.8 | 57.9, 59.5, 58.4 |
| | Clients' median, ms | 9.1, 5.9, 6.3 | 6.2, 6.7, 5.8 |
| | Clients' p99, ms | 410, 48, 45 | **85, 74, 145** |
| `layers/backup` | A plain backup, CPU-s/GB | 10.6, 8.6, 8.8 | 8.7, 9.3, 8.7 |
| | A full point, CPU-s/GB | 12.5, 10.0, 10.1 | **18.0, 18.8, 18.2** |
| | The next point, CPU-s/GB | 24.1, 22.5, 23.0 | **31.3, 31.3, 30.1** |
| | Its seconds | 5.5, 5.7, 5.7 | **6.5, 6.9, 6.9** |
| | Of those, the copy | 4.1, 4.4, 4.2 | 4.6, 4.6, 4.8 |
| | And the commit | 0.8, 0.5, 0.7 | **1.2, 1.3, 1.2** |
| | Bytes stored over bytes changed | 0.819 each time | 0.839 each time |

In a node's profile of the second point (22fed8b4, `--scale 0.1 --profile D`), `Digester.Add` had 13% of the CPU and `SaltedHash` 11%. Both came with 353f15b4, and they account for nearly all of the 36%.
The full point runs the same two on every pair, but was not profiled. Neither hash can go: one shows that a file has changed, and the other which pairs.
They do not explain the commit's extra half second, which is about two fifths of the added time. The suspect is the requests that [check the repository's owner and history](../../docs/backup.md#who-may-add-a-point), at 30 ms each. That was not shown.

The p99 of `busy` looked like a third cost, so that row ran again, alone. It did not show there. A worse tail on a machine that is short of CPU is not ruled out.

| `busy` alone | c3ae9b1d | b6d7a5fa |
|---|---|---|
| Waited | 588, 209, 17 | 470, 40, 8 |
| Over the floor | 1.053, 1.042, 1.051 | 1.053, 1.057, 1.053 |
| CPU-s/GB | 74.6, 72.7, 67.1 | 78.5, 66.4, 69.2 |
| Clients' median, ms | 11.6, 5.2, 3.4 | 10.2, 3.5, 3.5 |
| Clients' p99, ms | 139, 20, 9.3 | 88, 12, 9.0 |

## Clients' calls

These ran after each turn of the three rows, on `longshore up --dir DIR --nodes 3` with a table `scratch`. The commands were `go test -c -o client.test ./client` and
`./client.test -test.run '^$' -test.bench B -test.benchtime 1.5s -cluster DIR`, for B in `OneKey/./^10`, `Conditions/plain/64`, `ManyKeys/./^1000x` and `Forwarded`.

| Milliseconds, unless stated | c3ae9b1d | 7fc7ebd1 |
|---|---|---|
| A put of 100 bytes | 1.04, 1.00, 0.97 | 0.97, 0.95, 1.00 |
| A get of 100 bytes | 0.74, 0.68, 0.74 | 0.67, 0.66, 0.72 |
| A put of 1 MiB | 10.9, 10.2, 10.1 | 9.7, 9.5, 10.6 |
| A get of 1 MiB | 4.0, 3.5, 3.8 | 3.7, 3.5, 4.1 |
| 64 callers, thousands of puts a second | 20.8, 20.6, 22.0 | 21.1, 21.3, 20.6 |
| Writing 1,000 keys | 4.2, 4.2, 4.1 | 4.2, 4.1, 4.5 |
| Getting 1,000 keys | 6.0, 4.9, 6.0 | **8.3, 8.3, 8.5** |
| Through a node: writing one key | 1.36, 1.39, 1.20 | 1.27, 1.28, 1.47 |
| Getting one | 1.04, 1.10, 1.16 | 0.99, 1.00, 1.23 |
| Committing one, with a condition | 1.31, 1.27, 1.30 | 1.28, 1.26, 1.29 |
| Writing 5,000 | 22.3, 22.0, 22.8 | 23.9, 21.8, 24.0 |
| Getting 5,000 | 25.0, 20.5, 24.4 | **41.0, 38.1, 31.9** |
| Committing 5,000, with conditions | 52.5, 47.1, 51.7 | 56.4, 51.6, 49.7 |

To find the multi-get's cause, a throwaway test read 1,000 cached keys from the engine 201 times each way, in turn, on a busy machine.
With the clones of 9228b11c, the median was 3.2 ms for neighbouring keys and 3.1 for spread ones. With one iterator it was 1.1 and 1.3.
So a clone costs about 2 µs, which is 2 of the 2.3 ms added to 1,000 keys, and 10 of the 14 added to 5,000.

Keeping a clone for as long as it finds its blocks in the cache should save most of that. It was not tried. Pebble counts cache hits towards reading ahead too, so such a clone could read ahead at its first miss,
and the fix rests on the rule that a marked iterator never does.

## A later check, at 602ad63c

`even` is as fast as in the release, and the median of `many-shards` is within the release's range. **Single calls and failover may be slower, and `busy` was not compared.**

The release and 602ad63c took three turns each, the release first, with no warm-up, on a 32-vCPU EPYC virtual machine that ran nothing else, built as above.
A turn ran `longshore lab bench ROW --seed 1 --dir /dev/shm/D --json` for `many-shards` alone, then for `even` and `busy` side by side.
Then came the clients' calls, as above but with `-test.benchtime 1s`, for `OneKey/./^100$` and `Conditions/plain/64`.

The script stopped the lab 147 s into a turn, which was too soon. Runs marked "cut" were stopped so, and **are not verified**. Their seconds come from the log. The lab verified all its other runs, with no problems.

| Row | | c3ae9b1d | 602ad63c |
|---|---|---|---|
| | Waited | 83, 42, 327 | 56, 90, 46 |
| `many-shards` | Seconds | 37.2, 30.4, 27.6 | 32.9, 31.1, 36.4 |
| | With set-up and checks | 83, 74, 69 | 79, 82, 85 |
| | CPU-s/GB | 818, 681, 601 | 695, 661, 719 |
| | Replicas moved, % | 0.24, 0.20, 0.01 | 0.03, 0.02, 0.29 |
| | Failover, s | 3.0, 3.3, 3.3 | 3.1, **4.0, 4.0** |
| | A coordinator's peak, MB | 1,118, 1,111, 1,088 | 1,124, 1,129, 1,145 |
| | A node's peak, MB | 192, 183, 184 | 187, 188, 189 |
| | An idle node, % of a core | 2.63, 1.11, 0.71 | 0.85, 0.84, 1.86 |
| `even` | Seconds | 41.8, 41.7, 41.7 | 41.8, 41.9, 41.9 (cut) |
| | Over the floor | 1.035, 1.034, 1.033 | 1.035, 1.038, cut |
| | CPU-s/GB | 35.7, 34.9, 36.6 | 35.6, 35.0, cut |
| `busy` | Seconds | 42.2 (cut), 42.4, 42.4 | 42.5 (cut), 42.7 (cut), cut before the job ended |
| | CPU-s/GB | cut, 59.9, 60.8 | All cut |
| | Clients' p99, ms | cut, 55, 49 | All cut |
| | Clients' errors | cut, 0, 0 | All cut |
| Calls | A put of 100 bytes, ms | 1.05, 1.09, 1.04 | **1.32**, 0.97, **1.22** |
| | A get of 100 bytes, ms | 0.74, 0.76, 0.81 | **0.99**, 0.71, **0.84** |
| | 64 callers, thousands of puts a second | 20.6, 20.2, 20.2 | **17.7**, 20.5, **18.9** |

By the medians, a put took 16% longer, a get 10% longer, and 64 callers made 7% fewer puts. That is not settled: the samples lasted a second, 602ad63c also had the fastest put and get,
and its calls came straight after a stopped lab in all three turns, and the release's in one.
The failovers of 4.0 s are within the release's earlier 3.4 to 4.3. Outside the restore, `many-shards` took 46, 51 and 49 s, against the release's 46, 44 and 41. The cause was not sought.

On a busy machine, one run of `busy --scale 0.1` on 602ad63c was verified, at 1.019 over the floor, with a p99 of 12 ms and no errors in 8,222 calls. It had only three nodes.

`busy` then ran alone, on 4aef8761, in three turns as above. All were verified, with no errors. It took 42.5, 42.4 and 42.7 s against the release's 42.4, 42.3 and 42.3,
and clients' p99 was 8.3, 8.8 and 8.3 ms against 10.9, 7.8 and 8.1.

## The last check, at 70e80ae0

The release and 70e80ae0 took three turns each, by the method at the top. A turn ran `longshore lab bench ROW --seed 1 --dir /dev/shm/D` for `many-shards` alone,
then for `even`, `busy` and, 20 s later, `layers/backup --scale 0.25` side by side. Then came the [clients' calls](#clients-calls) `OneKey/./^10` and `Conditions/plain/64`, at 1.5 s each.
No row was stopped early. All 24 runs were verified, and neither the clients of `busy` nor the calls had an error.

| Row | | c3ae9b1d | 70e80ae0 |
|---|---|---|---|
| | Waited | 41, 2, 3 | 4, 3, 1 |
| `many-shards` | Seconds | 35.0, 25.3, 25.4 | **32.0, 31.3, 28.3** |
| | With set-up and checks | 80, 64, 64 | 76, 75, 70 |
| | CPU-s/GB | 823, 557, 571 | **656, 650, 603** |
| | Replicas moved, % | 0.07, 0.13, 0.10 | 0 each time |
| | Failover, s | 2.9, 4.3, 3.1 | 3.4, 4.2, 3.1 |
| | A coordinator's peak, MB | 1,116, 1,110, 1,110 | 1,128, 1,133, 1,125 |
| | A node's peak, MB | 189, 182, 188 | 184, 186, 183 |
| | An idle node, % of a core | 0.90, 0.98, 0.86 | 0.76, 0.71, 0.65 |
| `even` | Seconds | 41.8, 41.7, 41.8 | 41.8, 41.8, 41.7 |
| | Over the floor | 1.035, 1.033, 1.035 | 1.035, 1.035, 1.034 |
| | All tables serve | 0.707, 0.706, 0.707 | 0.706, 0.706, 0.706 |
| | CPU-s/GB | 34.4, 32.7, 33.5 | 33.7, 33.1, 32.5 |
| `busy` | Seconds | 42.3, 42.3, 42.4 | 42.5, 42.8, 42.5 |
| | Over the floor | 1.050, 1.048, 1.051 | 1.055, 1.062, 1.053 |
| | CPU-s/GB | 60.3, 57.8, 57.7 | 57.4, 58.1, 57.6 |
| | Clients' median, ms | 6.6, 4.6, 5.2 | 5.6, 5.3, 4.7 |
| | Clients' p99, ms | 30, 45, 39 | **109, 60**, 34 |
| `layers/backup` | A plain backup, CPU-s/GB | 8.5, 8.7, 8.7 | 8.6, 8.8, 8.8 |
| | A full point, CPU-s/GB | 10.3, 10.0, 9.9 | **17.9, 18.1, 17.9** |
| | The next point, CPU-s/GB | 24.2, 22.8, 23.0 | **31.8, 30.9, 31.1** |
| | Its seconds | 5.9, 5.9, 5.1 | **6.8, 6.5, 7.1** |
| | Of those, the copy | 4.5, 4.5, 3.6 | 4.8, 4.3, 4.6 |
| | And the commit | 0.6, 0.9, 0.8 | **1.1, 1.1, 1.5** |
| | Bytes stored over bytes changed | 0.819 each time | 0.839 each time |
| Calls | A put of 100 bytes, ms | 1.06, 0.96, 0.94 | 0.91, 0.96, 0.94 |
| | A get of 100 bytes, ms | 0.70, 0.65, 0.65 | 0.64, 0.68, 0.66 |
| | A put of 1 MiB, ms | 11.0, 10.0, 9.3 | 9.6, 10.3, 10.1 |
| | A get of 1 MiB, ms | 3.8, 3.6, 3.3 | 3.2, 3.4, 3.6 |
| | 64 callers, thousands of puts a second | 20.2, 21.2, 22.6 | 22.1, 21.3, 20.6 |

**`many-shards` is probably slower.** By the medians it took 23% longer and 14% more CPU. The release's one slow run came in the only turn with a contended host, and its other two beat every run of 70e80ae0.
The size is not settled: in the first series, both commits took about 28.7 s on a quiet host. The cause was not sought.

**The p99 of `busy` is probably worse when it shares the machine.** It was higher in both series that compared it beside other rows, and in neither that ran it alone.

The slower single calls and failovers of 602ad63c did not show again. An idle node met its goal of 1% in every run, and used less than the release's.
Multi-gets, bulk writes and calls through a node were not measured again.
