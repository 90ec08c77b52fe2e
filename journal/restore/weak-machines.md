# Pacing on weak machines

## The problem

On 150 real one-core machines with 55 MiB/s disks and a few clients, a restore took 1.36 times the floor. Where processors were the limit, clients waited
six to nine times as long as usual. No row of the lab showed either, so `weak/*` and `cpu-bound/busy` were added first.

**A wrong start.** The first `weak/small` gave 1.11, where a prototype's script had given 1.48. The contender ran at nice -20, but the kernel shares a core among
sessions first, and each node has its own. With the session's priority raised too, the row gave 1.63 and 2.03.

Figures are single runs unless several are given. "Quiet" means a 32-core machine that ran only the variants being compared, side by side on separate cores. Others are from a busy one.

## The governor

Links still use this one. Disks are now [paced from above](pacing-from-above.md).

[The earlier one](disk-queue.md) took a late goroutine for a late disk: timers woke up to 96 ms late while the disks were under half busy. It then measured under its own
limit and took 95% of that again. One node found 69, 55, 52, 26, 44 and 41 MB/s on a disk of 57.7.

It now measures only while unpaced, over a stretch in which the disk never idles, and holds the result for a minute. Lateness alone never lowers the rate. Back-off, two
kinds of growth and doubt are gone. The prototype's trials, as time over floor:

| Change by itself | Without | With |
|---|---|---|
| The new governor | 1.49 | 1.17 |
| The meter makes up 50 ms, not 25 | 1.17 | 1.13 |
| No limit of two requests beside a read-back, while paced | 1.13, 1.12 | 1.11, 1.09 |
| Requested bytes count in the disk's backlog | p99 263, 294 ms | 210, 223 ms |

| Tried there and dropped | Result |
|---|---|
| No governor | 1.04, but puts took 249 ms at the median |
| Back off on delay, bounded by a windowed maximum | 1.31 to 1.76: the maximum follows the paced rate down |
| The old governor with 100 ms of slack | 1.39 |
| One capacity for reads and writes | `disk/busy/restore` took 1.11 and 1.73 |
| A write-behind queue; a zero-filled log; read-back at nice 10, or paced | No consistent gain |

### The two rows that the prototype made worse

**`busy/fifo`.** A trace showed that the link's capacity was found correctly. The median rose from 28 to 53 ms because the link really ran at 96% of it, where the old governor
had erred low. A write reaches the disk when the meter lets it, but a store's answer comes when it will, and such arrivals queue well below the capacity. So
a link's work gets 89%. On the quiet machine the row then took 1.18 floors with a median of 33 ms, against 1.34 and 28 ms before. Its p99 is still over 200 ms.

**`disk/busy/verify`.** Readers paid for the bytes that they walked, which are decompressed and often cached. Two nodes with disks of 40 MB/s were held to 83 and 140. They now
pay for what the process has read from the device, which includes clients' reads. That found the true capacity, but did not help the p99. The rest was the kernel's read-ahead:
2.5 MB at once, or 60 ms of this disk, for each of up to 16 readers. Every reader of a pack already reads ahead by 128 KiB to 1 MiB, so the kernel is now told not to.

| `disk/busy/verify`, at a half or a quarter of its size | Time over floor | p99 |
|---|---|---|
| The old governor | 2.40 | 93 ms |
| The new one | 1.23, 2.11 | 236, 226 ms |
| And paying for the device's reads | 1.49 | 269 ms |
| And no read-ahead in the kernel | 1.34 | 32 ms |
| And 96% of the capacity, where the last two rows had 89% | 1.18 | 12 ms |

`disk/busy/backup` pays for this in time. It takes 1.21 and 1.29 floors with a p99 of 12 and 44 ms. Just before, it took 1.10 with 201 ms, and the third release takes 1.44 with 258 ms.
Cold reads from a fast disk were not timed.

## The processors

Go runs goroutines in turn for up to 10 ms, and while any is ready it polls the network only as often. A request thus waited for all the downloads at every hop.
`runtime.Gosched` does not poll. More threads leave the choice to the kernel, but the downloads fill those too.

So between slices of 128 KiB, background work waits for the network poller itself, on a pipe that is already readable. The scheduler asks the poller only when a core has nothing else to
run, and finds the waiting requests in the same call. That is a lowest priority with no rate to measure, and it leaves no core idle. Beside a goroutine that never waits,
it left background work 0.6% of a core, so after each wait the work runs on for a third as long.

| Quiet; latencies as median / p99 in ms | `cpu-bound/busy` (idle: 1.4 / 2) | `weak/small` (idle: 20 / 130) | `weak/large` |
|---|---|---|---|
| Before | 9.07, 9.08 s; 74 / 202, 81 / 186 | 1.63; 37 / 454 | 1.31; 29 / 335 |
| The new governor | | 1.12; 112 / 619 | 1.14; 43 / 399 |
| That, and four spare threads | 8.62 s; 9.5 / 71 | 1.14; 31 / 255 | 1.12; 23 / 207 |
| The governor and turns | 9.40, 9.52, 9.40 s; 3.4 / 11 to 13 | 1.11; 60 / 301 | 1.12; 31 / 275 |
| Those, and one spare thread | 8.98, 8.99 s; 3.2 / 12 to 14 | 1.08; 40 / 284 | 1.13; 26 / 261 |
| Those, and four | 9.10 s; 3.0 / 19 | 1.14; 30 / 210 | 1.12; 23 / 267 |

Turns give the latency where the node has its cores to itself. Spare threads give it on a contested core, and win back the 4% of speed that turns cost, so there are two.
A goroutine in a system call keeps its thread's place until the runtime notices, and with no spare the core idles meanwhile. That may be why the real one-core machines
were slow without clients too, since their disks make every direct write wait, and the lab's do not. It has not been tested there.

## As built

| Quiet | The third release | Now | Now, with `GOGC=100` |
|---|---|---|---|
| `weak/small`; puts' p99 | 1.47; 480 ms | 1.09, 1.09, 1.14; 341 to 446 ms | 1.13; 355 ms |
| `weak/large` | | 1.07, 1.07; 167, 414 ms | |
| `disk/busy/restore`, at half; p99 | 1.085; 22 ms | 1.094, 1.110; 10, 12 ms | |
| `uncapped/ram` at a fifth, in turns; CPU-s/GB | 1.11 to 1.17 s; 2.74 to 2.84 | 1.09 to 1.21 s; 2.85 to 3.06 | 1.08 to 1.14 s; 2.86 to 2.96 |
| `request-bound`, at a fifth | | 1.055 | 1.079 |

So the [collector's pacing](../cluster/large-writes.md) costs a restore nothing that these runs can show. The rise in CPU since the release was not traced.
`disk/iops` is slower than in the release, 1.08 to 1.10 against 1.03 to 1.05, but took 1.12 just before this work.

Two worse runs: six variants of `weak/small` all took 1.23 to 1.27 at 9 CPU-s/GB, where 5.4 is usual, probably in memory that the virtual machine had never touched. And `disk/busy/restore`
at 0.35 of its size had a p99 of 180 ms against 69 before, probably because the first measurement, which saturates the disk, was over 1% of so short a run.

On `weak/large`, 150 ms of slack changed nothing (1.07). With 93% of the capacity it took 1.15, and with 98% it took 1.06 at a median of 31 ms, not 24.
**The goal for puts' p99 is missed in nearly every run.** The contender and the node together keep the core over 90% busy.

## The dry run

After reading the store together, all nodes hash and write scratch packs for two seconds. Writing what they read would have been simpler, but a slow store would hide the disks, which
must take three times its bytes. The processors' rate is the cores over the CPU time that a byte cost in both steps. A second hash stands for the read-back, so data
that compresses well is given too little time.

Expected over real time is 0.97 in `disk/many`, 0.93 in `weak/large`, and 0.92 in `disk/iops`, where the release gave 0.12. It is 0.80 in `cpu-bound/busy` on a busy machine.
At first `disk/large` gave 0.83, with the writes that ended after the time was up counted too.

## Given rates

Backups, repair and the background check each had a limiter of their own, of two kinds. All three now use `budget.Limit`, which is the restores' `pace.Meter` with a wait.

## A node trapped in shared downloads

A node that shared and fell behind never read the store again, since its peers had every file, and so could not measure it. A verdict that no trial has borne out for a minute is
now dropped. In a simulation of half an hour, that takes the node from 50% of the store's rate to over 96%. The opposite trap, never trying peers again after one slow trial, ends likewise.

## The cost of a byte

[One replica now computes the SHA-256](one-sha-256.md) for all three.

## What the slow requests wait for

Every request, log sync and step of the governor was logged, on a busy machine.

**The measurement itself.** In `weak/small` it saturates all three disks from 1 s to 4.5 s. A sync then takes up to 176 ms, and puts take 200 ms at the median and up to 459. Once the rate is held, the slowest
put of most seconds takes 110 to 260 ms, except in the second in which the capacity is checked again (427). So the p99 of a 34 s run is that of its measurement. In `disk/busy/repair`, each sync waited for
one refill of the volume, 110 ms, and puts for up to six in a row. Longer jobs dilute this: on 150 real machines, puts' p99 was 184 ms.

The capacity is now kept for later work, so a node measures once and not at the start of every backup and repair. That cannot help these rows, which are a node's first capped work. **A wrong guess:** that a dry run
would do the measuring. After one, the p99 was 344 and 305 ms, against 383 and 297 without; probably its 2 s of writes are too few on a contested core.

`weak/small` loses 4% to the governor's margin, 2% to planning, and about 1% to its ramp. The rest is turns that are lost while the core is away.

**A leak in the processors' turns.** After each wait, background work ran free for a third as long, which was often microseconds. But passing takes no time, so every waiting goroutine passed, and a request then waited
for a slice of each. The test for this failed in 20 to 39% of runs, at any priority. Free time now counts only if a slice fits in it, and the test failed in none of 180. Its effect on `cpu-bound/busy` has not been timed.

## A busy processor, taken for something else

| On real one-core machines | Now | Evidence |
|---|---|---|
| Late round trips made a link seem full at 47 MB/s | Nine in ten must be late, as they are behind a queue | A simulation |
| One lucky sample of 300 ms made a node share downloads | Overturning a verdict takes two in a row | 77 false verdicts in ten simulated hours, against 334 |
| Such a verdict kept a second pass from the store for a minute, with no peer to copy from | It is dropped after one gap between trials, 3 s for a new one | A simulation |

## Time left

One run of each row at a fifth of the size, on a machine at a load of about 150. A dry run cannot foresee a fault, so those rows have no figure for it.

| Row | Worst error in the time left | Expected over real time |
|---|---|---|
| `even` | 6% | 0.98 |
| `disk/large`, `/many`, `/iops` | 11, 27, 55% | 0.88, 0.85, 0.63 |
| `request-bound` | 17% | 0.91 |
| `store-bound` | 54% | 0.96 |
| `weak/small`, `/large` | 16 to 41%; 22% | 0.90, 0.89 |
| `dead-node`, `brownout`, `slow-node`, `throttle-burst` | 40, 45, 86, 149% | |

`store-bound` said 2 to 4 s too much all through its second half, since it projected each node's own rate. While most nodes wait for the store, the job's whole rate is now used. That gave 24, 31 and 53%; in the first two,
the last 8 s were within about 1 s. Without the half second for the tail it gave 13, 16 and 34%, but missed 15% in the simulation. A rate over twice as long gave 37 to 62%.

Its error has two sources, each worth a few seconds however long the job. At the start, bytes that one replica has read are not yet copied, so the job's rate is up to a third too low. At the end those copies come faster than the store's rate.
The store's own rate would serve better, but the leader does not know how many bytes no replica has read.

In `throttle-burst`, a refusal is counted only once its file is served. So the job said until its end that the store was throttling, and went by files and not bytes. Throttling is now dated by the last failed request.
In turns, at a fifth of the size, the error fell from 48, 66 and 81% to 34, 34 and 33%. Nodes share downloads after the outage, which probably explains the rest.
One run of `many-shards --scale 0.03` was within 0.4 s in its second half, but gave no estimate for its first 3 s or while it settled, which counts as 100%.

`disk/iops` took 1.38 to 1.43 floors on this machine, before this work and after it, and the third release 1.26. About half of the capped operations were not bulk writes, probably the file system's journal, at some seven commits for each replica.

## What remains

- Comparing `GOMAXPROCS=1`, which turns the spare threads off, with the default on real machines would test the guess about them. A node under a CPU quota gets no spares.
- A first measurement still saturates the disk for up to 3.5 s, and the capacity is not kept over a restart. Untried: measuring under a ceiling of 1.2 times the running mean, which should leave tokens for a log's syncs.
- The pacing files have 96 named constants, against 106 before their scales of time were shared. No controller was removed.
- Compactions do not give way on the processors, on purpose: starved, they would stall the clients' writes. Serving peers and deleting files give way there, but pay nothing at the disk or the link.
- The cluster's simulation models none of the three resources, only a shared store. The tests of `pace` and `budget` model each alone.
- The dry run ignores decryption, a volume's burst credit, and the operations that each replica's syncs take.
- Untried: small receive buffers for `busy/fifo`.
