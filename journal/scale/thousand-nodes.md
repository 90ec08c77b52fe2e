# A thousand nodes on one machine

## The problem

`thousand` has a floor of 91 s and a goal of 1.35 times that, with the coordinator under 2 cores. At first it did not finish.

| Nodes | Machine | Result |
|---|---|---|
| 100 | Shared, load 140 to 350 | 1.15 and 1.10 x the floor, no moves. Cluster 2.2 to 2.3 cores, lab 0.5 to 0.6 |
| 400 | Shared, load 350 | 1.32 x, with an unplanned change of leader and 12 moves. Cluster 9.1 cores, lab 2.0 |
| 1,000 | Idle | Stopped at 170 s with 99% of the bytes. 1,911 moves; slowest status call 5.5 s. Cluster 18.3 cores, lab 4.8 |
| 1,000 | Idle, but its vCPUs waited 441 s in all for the host's | Stopped at 150 s. 763 moves, and one status call took 61 s. Cluster 21.8 cores, lab 4.2 |

There were two causes. A node cost 2.3 CPU-s for its 18 MB and the lab's links 0.55 more, which for 1,000 nodes is 89 s of all
32 vCPUs. And Linux shares a full CPU equally among sessions. Each node had its own, so the leader had one share in a thousand,
and so had the emulator and all 16 relays together, since they are in the benchmark's session.

## Where a node's CPU went

Go's own profile had said 34% scheduler, 19% requests, 8% the loader's scheduler and 5% TLS handshakes. `perf` also sees the
kernel, and Go's monitor thread. These are shares of a sample of the processes of a 40-node run, nodes and a relay, with
`GOMAXPROCS=1` for nodes. Tracing itself made context switches dearer.

| Under | Share |
|---|---|
| Go's scheduler, parking and waking | 30% |
| Go's monitor thread, which wakes at the first system call after a rest and then sleeps 20 µs at a time | 26% |
| Writing to sockets, mostly the emulator | 10% |
| Requests, with hashing and writing the pack | 7% |
| The loader's scheduler | 1.7% |
| TLS handshakes | 1.6% |
| Garbage collection | 0.8% |

So a wake-up costs far more than the work that it is for. Each row below is one run. The runs of one table were made side by side on
a shared machine, and cut off at the same time.

| 40 nodes for 45 s | CPU-s per node | Lab, per node | Kept |
|---|---|---|---|
| As it was, with `GOMAXPROCS` 3 | 1.03 | 0.37 | |
| `GOMAXPROCS=1` | 0.84 | 0.37 | Above 8 nodes to a core |
| That, and a loader's tick of 250 ms, not 50 | 0.73 | 0.38 | In the form below |
| That first change, and chunks of 16 KiB in the links, not 4 | 0.79 | 0.34 | No: little gain, and over 100 ms of a store connection |
| That first change, and `GOGC=400` | 0.84 | 0.38 | No |

| 15 nodes for 30 s, `GOMAXPROCS=1` | CPU-s per node | Kept |
|---|---|---|
| A tick of 50 ms | 0.68 | |
| A tick for every 32 KiB, from 50 to 200 ms, after the first 2 s | 0.57 | Yes. Above 650 kB/s nothing changes |
| That, and 1 ms of timer slack, not 50 µs | 0.46 | For lab nodes, above 36 |
| That tick, and 5 ms of slack | 0.42 | No: it would begin to distort pacing |
| That tick, and `SCHED_BATCH` | 0.58 | No |

Only the tick is a change to the product; the rest is how the lab runs it. TLS session resumption was not tried, for its 1.6%.

## Who goes first

Above 36 nodes, the lab runs nodes under `nice -n 19` in its own session, since a priority counts only within one. That stands for
the machines of their own that coordinators and a store would have. Reserving cores was not tried: they would idle while nodes wait.
Smaller rigs are left alone, because they do not fill a machine, and nice nodes lose to every other program on it.

## A leader that is short of CPU

Priority hides what a starved leader does, so we also ran without it, and with each coordinator pinned to one core.

Two rules date from the 400-node run, in which a new leader moved the work of nodes that were still queueing to reach it:

- The time to find a new leader goes on for as long as nodes keep arriving at most 2 s apart.
- Each further absent node adds 0.1 s to a job's patience.

The leader's profile over the first 45 s at full size had 50 CPU-s: 26% in gRPC's readers and writers, 21% in Go's scheduler,
12% receiving reports, 9% deciding, 8% listing files, 7% answering ten status calls a second and 5% collecting garbage. Three
changes followed:

- **Progress leaves with the beat.** A report that only says that a download has advanced no longer has a message of its own. By
  the timers, that is 2.5 messages a second from a loading node instead of 4.5.
- **A node begins with two file lists at once, not eight,** and goes to eight only while answers come within 250 ms. The listing
  is the only large cost that all falls in one instant, and Raft's heartbeats waited in Go's run queue behind 8,000 streams.
- **The spool allocates only the entries that are wanted.** A shard of a large table wants some ten of a block's 256.

With the first change alone, a leader on one core lost 100 sessions as the job began, and one status call took 5.5 s. With all three
it lost one, later, and the slowest call took 1.7 s. The coordinators still lost sight of each other once, briefly.

## Results

`longshore lab bench thousand --json`, on an otherwise idle 32-vCPU EPYC VM. Each row is one run with a new seed, in the order
made. All read every key back. "Waited" is how long the vCPUs waited for the host's, over the whole command.

| Run | Seconds | x floor | Leader's cores, MB | Cluster, lab cores | Moves | Slowest status | Waited |
|---|---|---|---|---|---|---|---|
| Cheaper nodes, with priority | 104.4 | 1.15 | 1.05, 492 | 11.4, 5.4 | 0 | 0.03 s | Not known |
| Without priority | 111.0 | 1.22, **but failed P5** | 0.73, 568 | 16.7, 5.2 | 228 | 2.6 s | 829 s |
| With priority, profiled | 104.7 | 1.16 | 1.19, 538 | 14.0, 6.6 | 242 | 0.5 s | 199 s |
| Progress with the beat; coordinators on one core each | 108.9 | 1.20 | 0.62, 382 | 15.2, 6.3 | 302 | 5.5 s | 206 s |
| The same, unpinned, and the leader killed at 40 s | 104.5 | 1.15 | 0.65, 376 | 13.6, 6.8 | 258 | 1.8 s | 13 s |
| All three changes; coordinators on one core each | 109.1 | 1.20 | 0.58, 358 | 15.3, 5.7 | 168 | 1.7 s | 732 s |
| **All three changes, as the scenario is** | **104.4** | **1.15** | 1.04, 414 | 13.8, 6.7 | 290 | 0.4 s | 177 s |
| **The same, on a later commit** | **104.3** | **1.15** | 1.02, 409 | 15.1, 6.6 | 186 | 0.03 s | 22 s |

A node now costs 1.1 to 1.5 CPU-s in the scenario as it is. The 14 s over the floor are 6.5 s of planning, about 5 s for the node with
the most bytes, as shards at the 1 MiB floor leave a skew of 1.05 to 1.06, and 2 s for the 3% of the links that headers and lists
take.

Without priority, 85 nodes heard nothing from the leader for 2.5 s, and one node ended with no leaders. We take it that the job had
exempted that node, which P5 allows and the benchmark, having made no fault, does not; the job's list was not kept.

The moves appear from the second run on, when idle nodes had begun to take work from the last ones. They did not shorten the load:
98.0 s without them, and 97.9 to 98.2 s with.

Fewer lists at once could have slowed jobs of many small shards. `many-shards` took 72.6 s afterwards, against 74 s before, in one
run each. `many-tables/64000` took 3.5 to 4.8 s against 3.5 to 4.4 s, in four runs each on a shared machine.

## Wrong guesses

- That the cost was the beats and handshakes between partners. Cells of 9 nodes instead of 33 gave 2.29 cores against 2.26 at 100
  nodes, so the cells stayed.
- That fewer, larger chunks in the links would matter most. A quarter as many saved 6%, and slower ticks twice that.
- That a leader could be starved by stopping it for 200 ms in every 202. With 100 nodes on a loaded machine, the lead changed ten
  times in 130 s and the job never began. That tested nothing but elections.

## Also changed, and left

- **Wrongly sharing downloads.** At 0.2 MB/s a sample of 300 ms holds 60 kB, so a few packets decided: 24 verdicts to share among 100
  nodes whose links were the limit. A sample now lasts until it holds 192 KiB, up to 1 s. That left 15 to 36 among 1,000 nodes, and
  about 100 in the two runs whose vCPUs waited longest. Most are reversed within 15 s, and the links stay full meanwhile.
- **Planning** took 7 to 8 s, because the store gives a connection 50 kB/s. The leader read the root twice; once makes it 6.0 to 6.3 s.
  The tables and the files are still read one after the other, and a page is one request. A real store is a thousand times as fast.
- **After a takeover** the job's bytes dip for about 2 s, from 1.7 to 0.6 GiB here, until the nodes have repeated their reports. The
  time left is wrong for as long. The links stayed full.
- **The estimate of the time left** is off by up to 0.3, where `even` has a goal of 0.15.
