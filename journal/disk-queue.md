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
