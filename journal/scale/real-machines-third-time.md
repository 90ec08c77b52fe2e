# Fewer moves, turns at recovery and the new cut on real machines

## Questions, written before each run

1. **150 one-core machines with 55 MiB/s disks.** [The last such run](real-machines-again.md#150-machines) took 1.15 floors and moved 21% of its replicas. Twelve machines showed neither, and the causes were
   inferred from a model. Were they the right ones? Does the job now end within 1.12?
2. **The same machines with about 140,000 small shards.** On one machine, 150 nodes share 32 cores, so a restart there measures the machine. How long do clients wait when a zone returns, and after everything restarts?
   Does a point every minute hold writes for under 100 ms, and cost them under 15%? Small shards ask this at a fifth of the cost of 36 TB.
3. **The whole 36 TB on thin disks, with the same faults as before.** The model explained only half of that run's moves and of its late zone, and a zone that hands its SHA-256 work to others has run only in the model.
   Does the job now end within 1.10 of the nodes' steady rate? Do all shards serve within 15 s of a restart, once the coordinators have less log to replay?

## 150 weak machines

This is one run at 1ab4a98, with [the earlier set-up](real-machines-again.md#150-machines) and a new seed. The backup had 466 GB, so the floor was 161.6 s.

| | Before | Now | Goal |
|---|---|---|---|
| Job ends | 1.15 | 1.07 (173 s) | 1.12 |
| All serve | 0.76 | 0.73 | 0.80 |
| Replicas moved | 21% | 2.0%; 1.07 GB loaded again | |
| Puts: median, p99, slowest | 15, 184, 919 ms | 21, 134, 478 ms; idle 8, 39, 61 | p99 250 ms |
| Failed requests | None | None of 77,000 | None |

The earlier medians and p99 are not strictly comparable: this run counted only requests during the job. A 1% sample, 45 million keys, equalled the seed.
The time left was within 3 s in the 17 reports that we read. So [the loop that the model found](../restore/tracing-moves.md) and the trap of shared downloads were the causes; they were not timed apart.

## The same machines with 140,000 small shards

Each shard was one table of 10 kB, restored with the lab's policy that keeps small shards. One store machine took every upload. Each figure is from one run.

**A point every minute.** 32 closed loops put to 1,400 random tables, and read each value back.

| | Puts a second | Writes held | Shards read |
|---|---|---|---|
| 35 s before | 2,150 | | |
| The first point, 113 s | 1,890 | 19 ms | All; the cut took 3.7 s |
| Three more points, 130 s | 2,210 | 45, 17 and 33 ms | 13,106, 4,706 and 8,126 |
| 30 s after | 2,580 | | |

So later points cost 7% against the mean of before and after, or 15% against the better of the two. No request failed.
**They read three to nine times the written shards.** The balancer was refilling two nodes meanwhile, and a shard whose record changes is read again. That is the likely cause; it was not traced.

**Outages,** with 24 loops on all tables:

| | 36 TB, before | Now |
|---|---|---|
| A zone is cut off | Waits of 2.6 s; 56 failed | 3.0 s; 83 failed, over 20 s |
| It returns after 45 s | A put took 7.3 s | 2.1 s |
| Every process is killed and started | All served after 38 s | Clients were served after about 22 s, but `status` called some shards unavailable for a minute |

Of those 22 s, the nodes idled for 14, until a coordinator led. **Wrong guess:** we had blamed the nodes' elections. A profile of the coordinators' start showed 11 s of replaying the catalog's log.
A checkpoint waited until the log had twice the catalog's bytes. But a command of a few bytes seals, moves or publishes a shard, and each of those copies its record. A restore rewrites the catalog several times over in a short log.

| Option | Verdict |
|---|---|
| A checkpoint for each second spent applying | Simple, but what a cluster writes would depend on its load, and tests count those bytes |
| Make each command cheaper | The profile is flat: copying, decoding, the index and the standby's view each take a fifth or less. The log would still grow without bound in time |
| A command also weighs the shard records that it replaces or deletes | Chosen. A restart redoes at most two rewrites of the catalog, and a log that only adds still gets no checkpoint |

A first try, with `--shard-size 12KiB` and without that policy, made 1,324 shards and merged them to 662 as it settled. That moved 2,688 sealed replicas. It was not looked into.
