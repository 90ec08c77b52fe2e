# Idle groups

## The problem

The target has 140,000 Raft groups, about 3,000 replicas on each node, nearly all idle. A spike that ticked 3,000 groups at
10 Hz used 0.33 to 0.51 cores, which projects to 15 to 24 cores for the cluster. The goal is 1% of a core for an idle node,
with a dead node's shards serving again in 5 s and no coordinator involved.

## What others do

CockroachDB stops ticking a group after six quiet ticks, and has since moved to liveness between pairs of stores. Its bug
reports were our checklist: a dead node kept its groups awake, a liveness blip woke every replica, and a lost last append
left a follower's commit index stale. ScyllaDB has one failure detector for each pair of nodes. YugabyteDB heartbeats each
tablet, at about 0.4 cores for 1,000.

## The design

Groups never tick, busy or idle, so there is no going to sleep to get wrong.

- **Liveness is per pair of hosts.** A frame goes each way every second, saying whether the sender hears the receiver and
  whether its disk is stuck. A peer is live if each hears the other, so a one-way cut looks the same from both ends.
- **Silence is counted in the host's own beats,** not in time. A host that was paused or starved does not wake to find
  everyone dead.
- **The link reports every possible loss.** Messages arrive in order, and a new stream or a dropped queue makes the groups
  that share the link check on each other once. That is what makes timers unnecessary: a sleeping follower can trust that it
  would have heard of its leader's resignation, or of the loss of that message.
- **A replica has an alarm only while it waits for a live host:** a leader for a lagging follower, a leaderless voter with
  a live quorum, or a recovering one for its answers. Alarms back off to 8 to 12 s.
- **Elections are ordered.** Voters campaign 300 ms apart, the wanted leader first, with a pre-vote that others ignore
  while their leader is live.
- **Frames hold 16 KiB at most,** and each counts as a sign of life. As one message, a 17 MiB entry at 0.2 MB/s would be
  85 s of silence.
- **A goroutine exists only while a replica has work.** It blocks on its own sync, and Pebble shares one sync among all that
  wait. We considered a fixed pool of workers that batch across groups, and did not build it: one slow apply would hold up
  the worker's other groups, and the syncs are shared anyway.

## Measurements

    go test ./internal/replication -run '^$' -bench ManyGroups -benchtime 1x

Real hosts with TLS on loopback, all in one process, on in-memory disks with 5 ms syncs. Each has 3,000 replicas. The
machine has 32 cores and was shared, so wall times vary with its load average.

| | 3 hosts, 3,000 groups | 25 hosts, 25,000 groups |
|---|---|---|
| Found and elect, load about 15 | 0.46 s | 3.1 s |
| The same, load 90 to 350 | 2.5 to 5.3 s | 6.0 to 7.8 s |
| CPU for that, per group | 1.3 to 2.2 ms | 2.5 to 2.7 ms |
| Syncs for that, per host | 75 to 211 | 505 to 745 |
| Heap per replica, with its in-memory disk | 6.3 to 6.5 KB | 5.8 to 6.4 KB |
| A dead host's groups all led again | 2.4 to 2.8 s; once 7.5 s, at load 350 | 2.4 to 4.2 s |

| Idle CPU per host, % of a core | 2 peers | 24 peers | Bytes/s per peer |
|---|---|---|---|
| No groups (two Pebble DBs and a server) | 0.30 to 0.62 | 0.24 to 0.34 | 0 |
| A frame every 500 ms, dead after 2 to 2.5 s (one run) | 2.4 | 1.7 | 80 |
| A frame every second, dead after 2.5 to 3 s | 0.75 to 0.99 | 0.84 to 0.96 | 42 |
| The same, later, with one host dead | 0.54 to 0.75 | 0.57 to 0.61 | not measured |

The first version sent a frame every 500 ms and missed the goal. Halving the rate leaves a late frame the same 1.5 s of
slack, and adds up to half a second to failover. Idle CPU is measured just after a forced garbage collection, and the
2-peer figures are no lower than the 24-peer ones, so frames are not the whole cost; we did not profile the rest.

One group with 64 clients and 5 ms syncs (`-bench OneGroup`) takes 2,300 to 2,400 writes or 88,000 to 127,000 confirmed
reads a second.

## Wrong guesses

- A slow `Apply` first counted as a stalled disk, which gives up every leadership on the host. But an apply may be waiting
  for a lock. Now it only prompts a test write, and a log write stuck for 4 s is what counts.
- A leader first stepped down only when its followers' hosts were dead. With both followers recovering on live hosts, it
  would have held proposals that could not commit against the host's shared budget. Hosts now say that a replica is absent.
- The first stall rule had a floor of its own: a disk that could not sync an entry in 4 s never committed it. A test with a scaled-down
  beat and a 17 MiB entry showed that, by electing 26 leaders in a minute.

## Slow is not stalled

A host whose log write took over 4 s gave up its leads. The full suite, run under the race detector on a machine with a
load average of 300 to 450, showed what that costs when every host is slow: each new leader stalled on the same 17 MiB entry,
and `TestCommandLimits` and `TestALongEntryCrossesASlowLink` never committed it. The limit is now twice the slowest write that
finished in the last two minutes, between 4 and 60 s. The price is that a disk that has just been slow is given longer before
its next stall is noticed.

That does not cure the other half of those logs: processes that were not scheduled for 3 s were taken for dead, which also
turned one write in `TestReadsAndWritesThroughAnyNode` into `outcome unknown`. That is the right answer to a silent leader,
but those tests expect a machine that runs them. They are unchanged. CI now runs one package per eight cores, where it ran one
per core.
[The audit of replication](audit-raft.md) later took this up again.

## Frames that arrive together

`many-shards` gave 1.00 to 1.15% of a core for an idle node on one machine and 0.7% on another, against the goal of 1%. This is
`perf` on eight idle nodes of a run that gave 0.59%, on a shared 32-core VM. Tracing makes context switches dearer.

| Under | Share |
|---|---|
| Go's scheduler, parking and waking | 36% |
| Go's monitor thread | 20% |
| gRPC's writers, mostly the kernel's TCP | 16% |
| gRPC's readers | 15% |
| Taking and making frames | 7% |
| Reports to the coordinator, a third of it reading the disk's free space | 3% |
| Counting beats | 1% |
| Garbage collection, the scavenger, Pebble's background work | No samples |

A node sent its frames in one batch, but at a phase of its own, so it woke once for each peer's. Now hosts send when the wall
clock shows a whole second. Silence is still counted in the host's own beats, at their own phase. Had beats been aligned too,
every frame would arrive just after one, and a death would always take the longer 3 s to notice. A frame no longer follows every
other beat, so news of a stalled disk or an unheard peer now gets a frame at once.

Separate runs differ by more than the effect, so a throwaway build changed the hosts' offsets every 10 s within one idle cluster.
Each row has four windows, from two runs.

| Hosts' offsets | % of a core | Context switches a second |
|---|---|---|
| Spread over the second, as before (but with one more timer) | 0.65 to 0.84 | 147 to 155 |
| Within 20 ms | 0.56 to 0.63 | 124 to 135 |
| Within 2 ms | 0.39 to 0.45 | 69 to 71 |
| None, as on one machine | 0.37 to 0.46 | 69 to 79 |

So real machines get the whole saving only if their clocks and network delays agree within a few milliseconds.

These are all the runs of `longshore lab bench many-shards --json`, in the order made. "Busy" means that other benchmarks ran too.

| Frames | Replicas moved | Idle node, % of a core | Failover, s | Note |
|---|---|---|---|---|
| Old | 289 | 0.64 | 2.6 | |
| Old | 0 | 0.59 | 3.6 | Profiled |
| New | 0 | 0.41 | 3.3 | Profiled; without the frames for news |
| Old | 0 | 0.48 | 3.6 | |
| New | 2,389 | 0.59 | 3.0 | |
| Old | 0 | 0.42 | **12.9** | Busy |
| New | 663 | 0.55 | 2.8 | Busy |
| Old | 9,500 | **1.44** | 4.2 | Busy |
| New | 0 | 0.37 | 2.7 | |
| Old | 0 | 0.58 | 3.2 | |
| New | 0 | 0.41 | 3.3 | |
| Old | 0 | 0.66 | 3.0 | |
| New | 45,007 | **1.41** | 2.8 | Side by side with the next. **Failed P5:** 2,994 replicas on a node where 2,940 are allowed, and 993 leaders where 980 are |
| Old | Not known | Not reached | | **Stuck settling,** and stopped after 5 minutes |

**Moves add partners.** With none, a node holds about 42 sockets, two for each partner. After 9,500, eight nodes held 141 to 245,
and a node made 400 to 500 context switches a second. After 45,007, nodes held 317, which is every other node as a partner, and
the goal is missed even with the new frames. Moves may be the cause of the earlier misses too; we did not look theirs up.

For the last two rows 300 nodes shared the machine, and starved nodes were taken for absent. A job that names such nodes may end at
1.25, while the benchmark, having injected no fault, asks for 1.05; that probably explains the failure, but its list of names was not kept. The stuck job (seed 894960193) said "shard
71559: copying to node-128" for over 3 minutes, most of them on a quiet machine. At the end `longshore shards` listed that shard as
serving on three other nodes, with no note, and node-128 was copying nothing. [A slow census](../scale/census-and-the-lock.md#a-job-that-seemed-stuck) accounts for that.

All hosts of a rig now send in the same instant. That did not hurt `thousand`: 1.14 times the floor, and a slowest status call of
0.03 s, in one run.

| Not done | Why |
|---|---|
| Keeping moves within a cell | It would bound the partners, but gives a slow node's work fewer places to go |
| Fewer gRPC keepalive pings | A link carries nothing back, so it is pinged every 10 s. The second with the pings costs 0.3 to 0.8% more, a tenth of that on average, but fewer would find a dead connection later |
| Fewer frames or reports | They would lengthen failure detection |

The wrong guesses were that garbage collection, Pebble's timers or work left from the restore would show, and that a node has
149 peers: without moves it has about 20.
