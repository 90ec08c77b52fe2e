# Keeping the disk's queue short

## The problem

On cloud volumes the disk is slower than the link. A restore then queued seconds of writes there, and the Raft log's sync waited behind
them: on 60 MiB/s disks, puts and gets took 2 to 15 s, some failed, and nodes took each other for stalled. The queue bought nothing. Held by
hand to 90% of the disks' rate, the same restore finished sooner and puts took 9 ms.

Packs were already written back every MiB, but each file did that by itself, without waiting, and up to 64 were open. The rule for yielding to
clients compared their latency with that before the restore, which a fresh cluster does not have, and gave up half the rate at most.

## What runs now

| Part | Rule | What it gains |
|---|---|---|
| Chunks | A pack is written back in aligned chunks of 512 KiB, each once it is complete | Small files and interleaved ranges reach the disk as large writes, which is what a limit on operations needs |
| Window | 50 ms of chunks are at the disk, at the measured rate; the rest wait in order. No request starts that would only wait | The queue is bounded with or without clients, so load causes no election. Shards finish in order, and progress counts only what the disk takes |
| Governor | While clients are present, a rate just under the measured capacity | Removes the wait for a token bucket's refill, which no window can |
| Reads | A get is confirmed from published state (`replication/confirm.go`) | Gets no longer wait behind a put's sync, on the leader or a follower |

All of it is in the engine, so repair, balancing, backups, `verify` and the background check share the one budget without code of their own.
Flushes and compactions are charged to it and go first.

A window alone is not enough. A throttled volume answers at once until its tokens run out and then makes everything wait for the next refill,
100 ms away in Linux's throttle. One writer of 256 KiB at a time already gives a log's sync a p99 of 80 ms. Only staying under the rate avoids that.

The signal is local: the share of time in which a write, a read or a log's sync has waited over 20 ms. Client latency would not do, since a
follower never sees it, and its disk holds up puts as much as the leader's.

## The governor's three versions

`disk/busy/restore`, single runs on a shared machine with a load average of 60 to 170, before reads were changed.

| Version | Time over floor | p99 over idle |
|---|---|---|
| The first release | 1.15 to 1.48 | 15 s, and thousands of errors |
| Back off 5% at each congestion; regain 5% a second until congestion confirms the capacity | 1.11, 1.35 | 66, 56 ms |
| Measure once as the median of three saturated steps, drain, hold 95%, regain 0.2% a second | 1.16 | 30 ms |

The wrong guess was that congestion shows soon after the rate passes the capacity, as on a link. A token bucket first spends its burst: a trace
showed rates of 50 to 65 MB/s on a 40 MB/s disk before the first late write, and then 600 ms of waiting, every 6 s. The rate at which congestion appears
therefore says little, and probing is dear. What the disk delivers while it is saturated is exact, because steps end when operations do and so span whole refills.

The second version failed in fault runs. Answers that were late for want of processor time, during a job's slow start, made 45 kB/s the capacity for a
minute. So the third believes less: nothing under 2 MiB/s, nothing on a link that is not the job's limit, and nothing after 10 s without work. A capacity whose
steps disagree, or that is far under the recent rate, is left behind at 40% a second. Delay with another cause costs 7% at most.

## Results

The lab's rows, one run each. The first release's are from quiet 8-core machines; ours are too if marked with a star, and otherwise from a shared machine under a load of 60 to 125.

| Row | First release | Now | Goal |
|---|---|---|---|
| `disk/large` | 1.06 | 1.02 (two runs) | 1.05 |
| `disk/many` | 1.09 | 1.02 | 1.08 |
| `disk/iops` | 1.28 | 1.04 | 1.10 |
| `disk/busy/restore` | 1.15 to 1.48; p99 15 s; errors | 1.09; p99 19 ms over idle * | 1.12; 40 ms |
| `disk/busy/verify` | p99 156 ms | 16 ms over idle * | 40 ms |
| `disk/busy/repair` | 2.03; p99 2.8 s | 1.72; 69 ms over idle | 40 ms: missed |
| `busy`, at a fifth of its size | 1.03; p99 9 ms | 1.04; 9 ms * | |
| `uncapped/ram`, at a quarter, in turns | 6.0, 5.9, 6.0 s | 10.6, 6.6, 5.8 s *. The first ran while its machine was being set up | No slower |
| `uncapped/disk`, at a quarter, in turns | 4.4, 4.3, 6.4 s, on the shared machine | 7.6, 4.1, 4.1 s | No slower |

Twelve two-core machines with capped disks restored 23 GB in 720 files, or 20 GB in 88,000, one run each. Unlike in the first
measurements, each machine ran its own store emulator, at 30 ms. Twelve clients put and got 200 bytes ten times a second each; every get was right, and none failed.

| Disks | Backup | First release, with stores on other machines | Now | Puts: median, p99 (idle: 15, 56 ms) | Gets (idle: 5, 12 ms) |
|---|---|---|---|---|---|
| 60 MiB/s, 3,000 IOPS | Large files | 1.17; puts and gets of 2 to 15 s | 1.08 | 15, 100 ms | 6, 52 ms |
| 125 MiB/s, 3,000 IOPS | Large files | 1.18; p99 up to 2.4 s | 1.09 | 17, **282 ms** | 6, 85 ms |
| 60 MiB/s, 3,000 IOPS | Many files | 1.21 | 1.02 | No clients | |
| 100 MiB/s, 500 IOPS | Many files | 1.31 | 1.03 | No clients | |

At 60 MiB/s, 12 of 24 tables were ready at 62% of the bytes. On the same machines the first release had none ready at 80%, and 5 at 94%.
The goal for p99, 40 ms over idle, is missed narrowly at 60 MiB/s and widely at 125. There the job at first named the processors as its limit, and
they also ran the emulator; that suspect was not tested.

Writing large files side by side had held tables back by itself. With no new stream while the disk has a backlog, the mean time until a table of
`disk/large` is ready fell from 1.46 to 1.32 times that of loading them one by one; the first release takes 1.97.

## The link: a miss

The link has a governor of the same kind, whose signal is the round trip that confirms a get. While it holds a rate, a request asks for 5 ms of
bytes, since each answer arrives in a burst. On `busy/fifo`, at a fifth of its size on a quiet machine:

| Pacing of a 5 MB/s link | Time over floor | Median | p99 (idle: 6 to 9 ms) |
|---|---|---|---|
| The first release | 1.65 | | 238 ms |
| The governor | 1.19 | 28 ms | 218 ms |
| Fixed at 4.4 MB/s from the start | 1.17 | 25 ms | 71 ms |
| Fixed at 4.0 MB/s | 1.30 | 16 ms | 51 ms |
| Fixed at 3.5 MB/s | 1.47 | 11 ms | 35 ms |

The goal is 1.15 with a p99 of 15 ms over idle, and no fixed rate comes near it. The store's latency varies, so evenly spaced requests give unevenly spaced
answers, and a queue forms well below the capacity. A receiver cannot smooth that by pacing requests. The governor's p99 is worse again, probably because
it must see the queue for most of a second before it acts, and because a node that leads no busy shard sees no signal. Leaving 7% more unused changed
no p99 (220 ms) and cost time (1.28, on a busy machine), so it was taken out. Untried: small receive buffers, which would make TCP do the smoothing.

The old rule gave up as much as half the rate for any late request, and `backup/busy` shows what that bought: in one run of each, its p99 went from 10 to 31 ms.
The backup's time fell from 15.7 to 11.0 s, in part through other changes.
