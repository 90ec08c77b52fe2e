# Pacing from just above the capacity

**Adopted for disks. Links kept [the earlier governor](weak-machines.md), until [another](clients-first-on-links.md) replaced it,** for [a reason](#why-it-fails-on-links) that the simulation of one node could not show.
[The first version](pacing-from-above.patch) paced both. The last section is about two other changes.

## The problem

[The earlier governor](weak-machines.md) holds work under the capacity, so it must know that exactly, and saturates the disk for seconds to measure it. Puts' p99 in the `weak` rows is that of the measurement.

## The design

Work runs at 1.1 times what the resource has lately delivered. Once an operation has queued for 10 ms, it drops to a quarter of that, and does not make up the time. A rough rate is then enough, for disks and links alike.
An operation's age is counted in polls of a timer, which a busy processor does not inflate.

## Fixed rates, in place of the governor

Eight variants ran side by side on a quiet machine, on disks of 57.7 MB/s. Cells give the time over the floor, and puts' p99 in ms.

| Rate in MB/s | `weak/small`, one run | `weak/large`, two |
|---|---|---|
| 55.4, never standing back, and making up 50 ms as now | 1.119; 156 | 1.102, 1.111; 153, 152 |
| 55.4, standing back, and making up 150 ms of other lost turns | 1.094; 149 | 1.078, 1.065; 145, 149 |
| 63, likewise | 1.055; 179 | 1.045, 1.057; 158, 172 |
| 63, making up 50 ms | 1.066; 169 | 1.066, 1.048; 158, 165 |
| 63, standing back after 5 ms | 1.089; 144 | 1.064, 1.069; 154, 153 |

So the measurement is nearly the whole miss, and a rate 9% too high costs little. The machine's first round was worse in every variant shown in its output: 1.44 to 1.50 and 248 to 312 ms, at twice the CPU, probably in untouched memory.

## What went wrong with the governor

| Trial | Result |
|---|---|
| Simulated volume that refills every 100 ms | All of its capacity, with waits of 35 ms at p99, or about 45 on a contested core; 98 with no pacing |
| Simulated link | 93%, and 34 ms against 132. Backing off to 0.9 of the delivered rate, without standing back, gave 91% and 56 to 96 ms |
| Simulated disk with no burst, on a contested core | 63%, against 79% with no pacing. See [what remains](#what-remains) |
| Other delay makes the rate fall without end | Lifting the limit after a fall of a tenth, with more headroom, keeps a stalling volume at 96% or more. Extra headroom for the first 2 s gained little and cost 8 ms |
| `weak/small`, once, at a load of 80 | 1.077; 303 ms |
| `disk/busy/repair` at half size, once, beside the earlier governor on four overloaded cores | Puts' p99 of 179 ms against 384, but **5.4 floors against 3.2**. Busy peers made uncapped links seem full at 7 MB/s, and rare late round trips then kept the rate from growing |

The patch ignores such rare delay on a link, and grows faster. The overloaded repair then took 3.6 floors against 3.1, with a p99 of 172 ms against 301 (once). Ignoring it on disks too raised the contested waits to 54 to 68 ms.

Faster growth failed a simulated test, in which a volume's capacity quadruples: clients waited 53.5 ms, and 50 are allowed. Growth ran on through the volume's saved tokens, to 18% over its capacity.
The way back down looked like other delay, so the governor tripled its headroom. It now measures afresh when growth meets a queue, which by itself brings the wait to 31 ms.

## The first version, against the earlier governor

69fb5dd (before) and the patch on top of it took turns, in that order, with no warm-up, on a 32-vCPU EPYC machine that ran nothing else. Six rows ran side by side under `taskset`, each as
`longshore lab bench ROW --program P --dir /dev/shm/D --json` with a new seed. Cells list the runs by turn, and every run was verified.
The vCPUs waited 16, 2 and 1 s for their host before, and 4, 1 and 1 s with the patch, so the very first turn is no fair comparison.

| Row and cores | Code | Over the floor | Puts' p99, ms | All requests' p99, ms | Replicas moved | Error in the time left, % |
|---|---|---|---|---|---|---|
| `weak/small`, six | Before | 1.440, 1.129, 1.101 | 285, 274, 310 | 261, 252, 261 | 0 | 13, 11, 10 |
| | Patch | 1.094, 1.057, 1.070 | 291, 215, 244 | 260, 188, 222 | 0 | 12, 13, 12 |
| `weak/large`, six | Before | 1.224, 1.107, 1.119 | 341, 278, 324 | 302, 229, 270 | 0 | 11, 10, 29 |
| | Patch | 1.052, 1.044, 1.043 | 231, 204, 166 | 206, 179, 157 | 0 | 17, 16, 17 |
| `disk/busy/restore --scale 0.5`, four | Before | 1.234, 1.189, 1.253 | 217, 168, 206 | 76, 13, 11 | 0 | 15, 17, 40 |
| | Patch | 1.051, 1.049, 1.049 | 55, 63, 48 | 40, 39, 33 | 0 | 9, 12, 12 |
| `disk/busy/repair --scale 0.5`, four | Before | 3.45, 2.51, 1.93 | 356, 221, 261 | 289, 206, 170 | 0 | |
| | Patch | 2.12, 1.77, 2.05 | 148, 125, 170 | 134, 103, 110 | 0 | |
| `busy/fifo --scale 0.2`, sharing twelve with `busy` | Before | 1.185, 1.158, 1.160 | 625, 656, 527 | 674, 684, 496 | 4, 3, 0 | 10, 12, 12 |
| | Patch | 1.218, 1.196, 1.244 | 493, 353, 449 | 517, 385, 487 | 2, 17, 25 | 59, 38, 33 |
| `busy`, **overloaded** | Before | 1.54, 1.77, 1.21 | 23,065, 21,203, 1,595 | 23,236, 21,223, 1,748 | 526, 382, 108 | 76, 57, 6 |
| | Patch | 1.34, 1.12, 1.13 | 20,925, 307, 915 | 20,946, 319, 935 | 300, 113, 167 | 61, 18, 25 |

Twelve cores for the last two rows were a wrong guess: [with the whole machine](../testing/against-the-third-release.md), `busy` has a p99 of 35 to 50 ms, and `busy/fifo` of 225 to 350.
Here the clients of `busy` had 92,020, 74,798 and 0 errors before, and 89,454, 0 and 0 with the patch. The likely cause is overload, which [retries kept going](../bugs/retry-storm.md). No other row had errors.

## Why it fails on links

A link's signal is a round trip, which also crosses a peer's link. In two traces of `busy/fifo`, nodes stood back for their peers' queues, delivered less, took that for delay with another cause, and lifted their limits.
That filled their own links, and so made others do the same. Within 5 and 13 s no node was paced, and the median request took 226 ms. Uneven rates then moved over 40 replicas.

So one `Budget` has two governors. Three versions for links were tried, each at 89% of a measured capacity. Cells give the time over the floor, and the p99 in ms.

| Link's governor | Row | It | The earlier one |
|---|---|---|---|
| [A quicker measurement](quick-link-measurement.patch): round trips are late after 10 ms, and three steps must agree | `busy/fifo --scale 0.2`, six runs | 1.13 to 1.20; 291 to 449 | 1.17 to 1.21; 260 to 382 |
| | `busy` | 1.043, 1.051, 1.098; 123, 128, 313 | 1.045, 1.054, 1.040; 193, 116, 80 |
| The earlier measurement, with small requests during it | `busy/fifo --scale 0.2` | 1.186, 1.234, 1.203; 240, 270, 254 | 1.174, 1.197, 1.165; 252, 295, 253 |
| **Adopted:** the earlier one, with lateness counted in polls | `busy/fifo --scale 0.2` | 1.200, 1.188, 1.206; 247, 234, 264 | 1.200, 1.197, 1.191; 268, 309, 271 |
| | `busy --scale 0.2` | 1.028, 1.024; 43, 42 | 1.040, 1.030; 44, 43 |

The first two rows took turns on the 32-vCPU machine, beside five other runs. That was too many: they kept it 75% busy, and the idle p99 was 10 to 28 ms. The others ran side by side on four cores of a busy machine.
In those turns `even --scale 0.4` took 1.022 to 1.032 floors, against 1.025 to 1.041. The third release's `busy/fifo` had a p99 of 210 to 240 ms, but took 1.54 to 1.64 floors.

## Disks, as adopted

The method is that of the first version's comparison, with eight rows side by side, and 1fa2426 as the earlier code. The links had the quicker measurement. Every run was verified, with no errors and no moves.

| Row | Code | Over the floor | Puts' p99, ms | All requests' p99, ms |
|---|---|---|---|---|
| `weak/small` | Before | 1.197, 1.098, 1.087 | 289, 367, 339 | 248, 333, 290 |
| | Now | 1.066, 1.055, 1.056 | 217, 210, 209 | 196, 186, 197 |
| `weak/large` | Before | 1.114, 1.124, 1.087 | 331, 242, 281 | 278, 194, 222 |
| | Now | 1.048, 1.048, 1.050 | 179, 198, 214 | 169, 173, 191 |
| `disk/busy/restore --scale 0.4` | Before | 1.159, 1.214, 1.160 | 260, 201, 277 | 43, 17, 22 |
| | Now | 1.051, 1.041, 1.043 | 39, 60, 47 | 27, 32, 30 |
| `disk/busy/repair --scale 0.4` | Before | 3.06, 2.60, 2.01 | 272, 324, 301 | 203, 206, 200 |
| | Now | 2.30, 2.64, 2.79 | 186, 189, 194 | 149, 148, 163 |
| `disk/busy/backup --scale 0.4` | Before | 1.416, 1.221, 1.196 | 49, 58, 22 | 42, 46, 45 |
| | Now | 1.189, 1.112, 1.194 | 30, 19, 26 | 31, 33, 26 |
| `disk/busy/verify --scale 0.35` | Before | 1.152, 1.123, 1.206 | 16, 12, 11 | 46, 43, 17 |
| | Now | 1.131, 1.087, 1.121 | 10, 9, 10 | 27, 28, 28 |
| `disk/iops --scale 0.4` | Before | 1.037, 1.041, 1.047 | | |
| | Now | 1.043, 1.042, 1.044 | | |
| `cpu-bound/busy --scale 0.6` | Before | 5.19, 5.24, 5.03 s | 32, 41, 15 | 27, 31, 20 |
| | Now | 4.79, 4.90, 5.15 s | 46, 21, 24 | 29, 22, 17 |

## What remains

1. The p99 of `busy/fifo` is that of the first measurement. Even the quicker one filled the links for 0.9 s, or 2% of the run. Afterwards the slowest request of most seconds took 60 to 100 ms.
2. Puts' p99 in the `weak` rows is 1.5 to 1.9 times that with no restore, against 2.0 to 3.0 before. The goal is 1.3, and fixed rates did better.
3. In `disk/busy/restore`, puts gain but the p99 of all requests rises from about 20 ms to 30. The goal is 40 over idle.
4. It has not run on real machines.
5. A simulated disk of 200 MB/s with no burst, on a contested core, reaches 65 to 67% with waits of 37 ms, against 82% and 52 ms unpaced. One of 50 MB/s reaches 78%.
   About half of the gap is the price of any short queue, which runs dry while the process has no core: unpaced, a window of 35 ms gives 68% and 30 ms, and one of 25 ms gives 55% and 16 ms.
   The headroom also takes about 40 s to widen, and the disk meanwhile runs at 40 to 65%.

## Fewer operations

In `disk/iops` at a fifth of its size, a node made 1,319 bulk writes and about 500 syncs. It had become slower than the third release, probably because a late sync brings the disk's next test write forward: there were 24, against 9.

| One run each, side by side on a busy machine | Over the floor |
|---|---|
| The third release, under `strace`, where the next row took 1.44 | 1.39 |
| Before | 1.42 |
| A pack skips the sync of its folder if one has succeeded that began after the pack was created | 1.36 |
| And chunks of 1 MiB, which are now used while there are no clients | 1.16 |

The larger chunks gain nothing on a volume that counts each 256 KiB as an operation.
