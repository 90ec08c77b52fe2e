# When every group wakes at once

## The problem

On [150 real machines](real-machines-again.md#the-whole-36-tb) with 3,000 replicas each, a put took 7.3 s as a zone returned, and all shards served only 38 s after a restart.
The nodes' cores were full for all that time. Every replica began its own exchange of five to ten round trips at once, so each message waited behind 3,000 others,
clients' requests among them. Timeouts then added second campaigns, calls to witnesses and failed handovers.

Our model was 18 nodes with 3,000 replicas each, on four cores in all, and 50 puts a second to random tables. A zone was paused for 15 s, and later everything was killed and started.

## What each change gains

Each row adds to the one above, and is one run. Other work shared the machine: the same restore took 45 to 63 CPU-seconds in these runs, so only large differences count.

| Change | The zone returns: median and slowest put, s | The restart: all serve, s | Failed puts | Nodes' CPU, s | The restore's CPU, s |
|---|---|---|---|---|---|
| Before | 1.5, 11.7 | 34 | 251 | 108 | 58 |
| Campaigns, catching up and handovers wait for a turn, and requested groups go first | 0.19, 2.5; again 0.24, 2.8 | 30; 26 | 145; 34 | 105; 87 | 47; 47 |
| Recovery waits too, and work that nobody waits for turns to witnesses later | 0.13, 1.8 | 25 | 0 | 87 | 50 |
| Silence counts only once a host is admitted; 8 routine turns, not 16; empty entries are not read from the disk | 0.08, 1.2 | 26 | 0 | 91 | 45 |
| The balancer counts a shard that has yet to elect towards its planned leader | 0.27, 3.2 | 39 | 10 | 128 | 57 |
| Groups on the same hosts take their turns together | 0.13, 2.4 | 27 | 0 | 88 | 63 |

Counts on one node are steadier. The fourth row took its questions from 15,000 to the 6,000 that are needed. The fifth took its handovers after the restart from 340 to 9, and the last its frames from 21,000 to 13,000.
What is left is 34 messages for a group and 1.6 ms for a replica, with no hot spot: 25% in replicas' rounds, about 25% in gRPC, 8% each in collecting garbage and reconciling, and 6% in measuring shards.

| Option | Verdict |
|---|---|
| [Stretch the delays](cheap-replicas.md#restarting-everything) with the crowd | Deleted. It saved retries, but a client's group was no quicker than any other |
| Elect only when a client asks | Not built. `status` could not say that a shard works, and a backup would wake them all at once |
| Never repeat a question to a live host, and ignore a repeated order | Built, and taken out again as suspects for the fault below. Their gain was not measured apart |
| **A queue on each host, with priorities** (`replication/turns.go`) | Chosen |

A wrong guess was that pacing recovery would be enough. Nodes waited over 3 s for the catalog, took each other for dead meanwhile, and so ran through all their turns with nobody to wait for.

On real machines, the slowest put at a zone's return fell to 2.1 s. After a restart the nodes were nearly idle about 15 s after their first orders, but `status` named unavailable shards for a minute.

## `many-shards/uneven`

The lab had run out of descriptors because the kernel accepts connections for a paused node, and the proxy then waited for that node to end each one.
It now drops a call that was given up before any answer, and there are twice as many relays. The fullest had about 6,000 descriptors.

In one run at full size, the restore took 95 s (floor 38), of which 10 s wrote the plan, and moved 3.8% of the replicas. The leader used one core: 21% for reports, 13% for lists of files and 8% for decisions.

| Stage | Look-ups at p99, ms | Slowest `status`, ms | Clients at p99, s |
|---|---|---|---|
| Quiet | 51 | 192 | 0.16 |
| A zone paused | 1,684 | 2,703 | 5.3, and 40 calls failed |
| Its return | 500 | 552 | 2.3, and one failed |
| A new leader, which answered after 2.9 s | 223 | 2,816 | 0.7 |

The profiles of those stages were lost. **Two minutes after the restart some shards still did not serve**, although the nodes had been idle for 45 s.
The run did not record which or why. Runs with 15 to 36 nodes did not repeat it, with or without late sessions, borrowed records and moves under way.

We suspected lost questions and restored their repeats, which was a wrong guess: a second run failed alike. In it look-ups had a p99 of 95 ms when quiet and 6.6 s with the zone paused, and `status` took up to 3.1 s.
The nodes were busy until about 70 s after the restart. The leader listed 115,000 shards as not serving at 60 s, 104,000 at 75 s and 93,000 at 90 s. Yet two of those tables that we tried answered a get, and the first three such shards had leaders.
So the leader's view seems to lag, by a queue that drains at 700 shards a second while it uses 1.4 cores. We have no profile of that. Our guess is that [one report at a time](a-million-shards.md#on-real-processes) gets the lock,
between pieces of decisions and of the lab's unbroken listing of shards.

A node sends 25 or more messages a second while its replicas change, and each took a turn at the lock. Reports that wait together now share one, up to a piece's worth of replicas. With that, the row finished and was verified for the first time, in one run:
all shards served 61 s after the restart, which is about as long as the nodes had kept the 32 cores busy before. That run also had the [earlier checkpoints](real-machines-third-time.md). The look-ups' p99 with a zone paused was still 3.0 s.
Real machines have not run this change.

## `thousand`

The product was a limit before the machine was: 40 such nodes on under two cores took 1.43 and 1.50 floors, and the third release 1.38.

| 33 nodes, one run each | Floors | Connections that they opened |
|---|---|---|
| No moves | Not finished after 135 s | Over 4,800 |
| No sharing of downloads | 1.19 | 1,400 |
| Neither | 1.12 | 1,000 |

Opening a connection takes about 24 kB, most of it the padding that finds paths which lose large packets. A trial of sharing opens up to 30, which is seconds of a 0.2 MB/s link. The dials were then slow, which set off path tests and relay searches, and
31% of the nodes' CPU was in handshakes. Now no trial is made if its connections would cost over 3% of the bytes that are left. That took 40 nodes to 1.17, with changes to moves that alone gave 1.39.
The price is that a node with under 25 MB left does not begin to share beside a store that is merely slow. It still does if the store throttles or fails.

At full size, the time limit that we had set ran out 100 s into the job, with 66% loaded and 99.7% of the tables open. Starting the nodes had taken 67 s.
For the job's first 25 s almost nothing loaded and most cores idled, and nodes logged 1,218 changes in whether their disk was stalled; we take that to be the one disk that they share. After that it loaded about 1% a second, against the links' 1.1%, on 25 to 30 cores.
Of a node's CPU, 35% was in system calls, 16% in handshakes and 13% in Go's scheduler. So the one machine is now a limit too. The goal of 1.08 is out of reach even without it, since [planning and skew](thousand-nodes.md#results) alone take 12%.

## A node with 33,000 replicas

Its live heap was 277 MB of a peak of 616. Replication held about 100 MB of that, and no part over 28. These changes were not timed apart:

- A node's heap grows by 128 MB or a half between collections, and no longer doubles.
- At most 1,024 goroutines reconcile shards. A new session had started one for each, with a stack of 16 KiB.
- Logs are trimmed only if one has changed. That walk was a third of an idle node's few samples, and the scrubber another third.
- The queues of loads and of rechecks had cost their length for each replica, which was 7% of the restore's CPU.

At `many-shards/1m --scale 0.1` on a quiet machine, a node then peaked at 561 MB during the restore, against 651 at scale 0.04 before. It reached 642 MB after a failover. It idled at 1.4% of a core, against 0.9%, so no gain shows there.
The full size was not run again, and the plan is still written one entry after another.
