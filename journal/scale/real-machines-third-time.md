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
The time left was within 3 s in the reports that we read. Between the two runs, [the loop that the model found](../restore/tracing-moves.md) and the trap of shared downloads were fixed; they were not timed apart.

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
**They read three to nine times the written shards.** The balancer was refilling two nodes meanwhile, and a shard whose record changes is read again. [The log later confirmed the changed records](../restore/a-point-every-minute.md#shards-that-only-moved), and moves no longer count.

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

## The whole 36 TB

This is one run at 476895a with that change to checkpoints, [set up as before](real-machines-again.md#the-whole-36-tb), but with thin disks of 1.2 TB. Those of 1 TB had probably capped the fast nodes, so some of the gain may come from that.
The leading coordinator was killed at 27%, and two nodes of one zone at 34%. The run took 170 core-hours, and the two above 103.

| | Before | Now |
|---|---|---|
| The job ends; all serve | 23m19s; 16m37s | 19m52s; 15m28s |
| Over the time at the nodes' steady rate (goal 1.10) | 1.18 | 1.085, from 28.2 GB/s of backup between 2 and 6 minutes, and 48.7 in the second pass |
| Replicas moved | 31% | 18%: 73,299 that had not begun, 855 begun and 5,042 sealed. 469 GB were loaded again, all but 2.5 for repair |
| Puts during the job: median, p99, slowest | 16, 59, 356 ms | **23, 92**, 356 ms; idle 7, 18. None of 350,000 failed |
| A zone cut off | Up to 2.6 s; 56 failed | The same; 64 failed |
| Its return | 7.3 s | 0.75 s |
| Every process killed and started | About 38 s | A coordinator led after 6 s, and clients were served after 14. 36 requests failed at the kill, and none later |

No get was wrong, and eight samples with 2.9 million keys equalled the seed. No backup was taken.

What is left:

- **`status` listed some shards as unavailable for 43 s after the restart,** though no request of the clients waited over 0.6 s after the first 14. It then called a healthy node failing, since it "does not take over as leader".
  We profiled the coordinators meanwhile, but gave the machines back without noticing that the leader's files had not been fetched.
- **After a zone is cut off, puts fail for 20 s,** each after 2.5 s and with an unknown outcome. The client found each silent node by losing a write to it, which is [now fixed](../bugs/a-write-lost-to-each-silent-node.md).
- The rate fell from 28 to 23 GB/s for five minutes after the two nodes died, while 467 GB were repaired. Two nodes are 1.3% of the cluster.
- Puts during the job got slower. Not traced.
- One report after the failover gave 6.9 TB as loaded, between 9.3 and 10.3. The leader [had not heard every node yet](../bugs/reports-arrive-in-any-order.md).
- The time left in the first pass was too long, by a fifth at 4 minutes and by over half at 14, since the second pass is cheaper for these processors.
