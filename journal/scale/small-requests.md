# What a small request costs on one core

## The problem

On real one-core machines, 13 gets and puts a second took 9% of each node's core before a restore had begun: 4.6 in the node, and the rest in the kernel and a tunnel, for 390 packets a second.
During a restore on 150 of them, the median request took 95 ms where it had taken 14.

## The count

45 nodes, each of which saw one core, shared four cores of a machine that other work kept at a load of about 60. Data was in RAM, so disk operations were not counted. Sixty clients chose among 135 tables of 2 MB by Zipf.
Figures are for one node and second, from `ss -ti`, `/proc`, `perf stat` and the nodes' metrics. Packets are those in and out. Each cell has two runs, made in turn. The counts repeat well, and the CPU only roughly.

| | At rest, 729f636f | At rest, now | With 6.6 gets and 6.6 puts, 729f636f | With those, now |
|---|---|---|---|---|
| CPU, ms | 8.7, 8.5 | 8.5, 7.8 | 42, 42 | **29, 32** |
| Packets with data, between nodes | 44 | 44 | 229, 237 | **139, 152** |
| Bare acknowledgements, between nodes | 43, 42 | 43, 42 | 169, 184 | 127, 140 |
| Packets of coordinators; of clients | 13 | 13 | 15; 32 | 14; 30 |
| kB between nodes | 3.8 | 3.7 | 34, 34 | 25, 26 |
| Calls to witnesses | 4.8, 5.0 | 5.0, 4.8 | 19, 17 | **4.9, 4.7** |
| System calls | 418, 412 | 422, 415 | 1,795, 1,671 | 1,166, 1,330 |
| Context switches | 255, 241 | 247, 254 | 845, 986 | 634, 748 |
| Syncs | Under 1 | Under 1 | 24, 19 | 18, 19 |
| A request's median and p99, ms | | | 13 and 73; 6 and 87 | 10 and 44; 7 and 54 |

So one request cost the cluster 2.5 ms of CPU and 14 packets, and now costs 1.7 ms and 9.5. The protocol needs six with data: two for the client, and a round trip to each follower. A put needs three syncs, and has no more.
At rest, three quarters of the packets between nodes are the beats of some 18 partners, and a quarter the calls to five witnesses. Both set the times in which faults are found, so they stay.

With clients, the CPU of 729f636f went to Go's monitor (11%), its scheduler (12%), measuring shards (9%), calls to witnesses (9%, and their part of the transport), Raft's rounds (8%), and gRPC, TLS and sockets.
Wrong guesses: HTTP/2's pings, window updates and bandwidth probes were already off or rare. The link governor and the load meters send nothing of their own, and groups do not tick. The collector took under 1%.

## The changes

| Change | What it gains by itself | Code |
|---|---|---|
| The wait for the last member grows with the jitter of the witnesses' own answers | In the simulation, with messages of up to 80 ms, 200 requests asked for witnesses 14 times and not 232. On the 45 nodes, calls to witnesses fell from 11 to 29 a second to the 5 of rest | `replication/lateness.go` |
| The notice of a put's commit, and its answer, wait for a frame that leaves anyway | A lone put takes 6.1 frames and not 8.1. With one every 70 ms, it takes 4.8 and not 7.2 | `replication/notices.go` |
| A shard whose size is steady is measured every 32 s and not every 2, and one that is too small to split is not searched for an edge | From 9% of the profile to under 1% | `node/sizes.go` |
| A replica's timer stops when its alarm is called off, and a put's room comes back without a timer | Five or so fewer wake-ups for each put, by reading the code. It was not measured apart | `replication/election.go`, `node/putroom.go` |

### Why requests were slow on full cores

A request went to the witnesses once its last member was 50 ms late. That costs a get 15 more calls, and a put 10 calls and 12 syncs. Where every core is full, 50 ms is an ordinary delay, so most requests did it, which filled the cores further.
The witnesses were no quicker than the member, either. A host already calls each witness once a second, so it knows for nothing how much their answers vary. It now adds four times that to the wait, up to 0.4 s.
It takes the third steadiest of the five, so that a slow machine cannot excuse itself, and the variation and not the mean, so that distant zones change nothing.

Twelve nodes with a fifth of a core each restored 2 GB beside such clients.

| Two runs each, in turn | 729f636f | Now |
|---|---|---|
| A request's median, ms | 162, 234 | 80, 119 |
| Its p99 | 472, 700 | 441, 436 |
| Requests that a node served in a second, of 13 | 6.2, 4.3 | 14, 8.2 |
| Calls to witnesses, for each request | 3.0, 3.7 | 0.7, 1.0 |
| The nodes' CPU-s for each GB | 6.3, 7.0 | 5.7, 5.8 |

Six nodes that 600 clients overloaded had a median of 45 and 56 ms against 62 and 98, and a p99 of 276 and 306 against 289 and 406. They still called witnesses 80 to 115 times a second, against 140 to 250.

One run on 45 real machines, with these changes and many others, had a median of 19 ms and a p99 of 132 during the restore. Clients alone took 8.4% of a core and 448 packets a second there, in the first seconds after the set-up.
The 9% and 390 above were of 18 machines, whose nodes have fewer partners. So no gain in that figure has been shown on real machines.

### What the changes cost

- On a busy cluster, a request whose member has just died waits up to 0.4 s longer before it turns to the witnesses. The times in which a death is found and a leader elected are as before.
- A follower learns of a small put's commit up to 0.1 s later. If the leader dies in that time and no election is possible, followers do not serve that key, as for any that may have been changing.
  Deletes, orders, large writes and the catalog's commands are announced at once. An earlier release ignores the mark on a notice and answers at once, and sends none itself.
- After a minute of small writes that change nothing, a small shard's reported size may be 32 s old. Writes of a quarter of its size are still measured within 2 s.

## What failed, or was not built

- **Linux's batch policy** keeps Go's monitor and spare threads from interrupting the thread that works ([the code](batch-policy.patch)). With clients alone, on 12 nodes, it gave 346 and 402 switches against 745 and 705, and 25 and 29 ms of CPU against 37 and 33.
  In a restore on three full cores, it gave 6,000 switches for each GB against 20,000, and 3.8 and 3.6 CPU-s against 3.9 and 4.1. But on 22 of 45 real machines it showed no gain in a restore: 58.3% of a core against 56.8%, and 5.52 CPU-s for each GB against 5.60.
  The machines differ by far more than that, and their cores were not full. It was taken out.
- **A millisecond of timer slack** quiets Go's monitor about as well as the batch policy: 204 switches against 198, from 349. Added to it, it cut a restore's switches from 6,000 to 4,000 for each GB, and saved no CPU.
  Only a privileged process may set it for a thread that is already running.
- **One connection for each pair of nodes.** Nearly half of the packets are bare acknowledgements, since each direction has its own connection. Sharing one should save about half of those, which is under 1% of a real core, and half of the sockets.
  But the tests of a path, relays and the sign that a process has ended all rest on a host's own connection. It is the largest thing left.
- **Answering only reads on the asker's connection** would save 27 packets of 320.
- **The log's sync** also writes the file's metadata while the file grows. That was 0.4% of a real node's CPU.
- **A zone's loss at a thousand nodes** was not run again. Its 1 to 2% of failures came with a median of 2 s, where the fixed wait must have sent every request to the witnesses, but with a zone away they are needed anyway.
  The limit of 96 partners binds only a restore's moves of work. Balancing and repair may pass it, which is the first place to look for the node with 671 connections.
