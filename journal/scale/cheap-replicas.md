# What a replica costs to start

## The problem

`many-shards` restores 420,000 replicas of 2 kB on one 32-core machine, and should take 30 s. It took 103 s and 2,550 CPU-seconds, and moved 9% of the
replicas. The first release had taken 35 to 44 s. With 6 s of planning, 30 s leave about 1.6 ms of CPU for each replica. The work that cannot be avoided is one
request, one attach and a share of four syncs, which we put at 0.3 to 0.4 ms.

A profile showed no hot spot, but much of it had one cause. By reading, founding a group took about 28 messages, and four syncs on each member: hellos, a pre-vote, a vote,
an empty entry, and an entry for the first order. That was 17% in Raft itself, 15% in gRPC, and much of the syncs, scheduling and growing of stacks.

## What each change gains

Single runs at `--scale 0.1`, on six cores of a machine with a load of 45 to 250. Each row adds to the one above. Differences under 10% may be noise.

| Change | Nodes' CPU for a replica | The leader's CPU | Moved |
|---|---|---|---|
| Before | 3.16 ms | 17.2 s | 1,516 |
| A group begins asleep, under a leader that the seal appoints | 1.37 ms | 11.0 s | 340 |
| One call lists up to 16 small shards | 1.32 ms | 10.0 s | 565 |
| A shard under 8 KiB has no late replica | 1.19 ms | 7.6 s | 0 |
| A stream of reports goes in fewer messages | 1.18 ms | 7.3 s | 0 |
| Goroutines get their stacks in one step (copying falls from 7.6% to 4.4%) | 1.14 ms | 7.2 s | 0 |

At full size on a quiet machine, the first change alone took 103 s to 57 s, and the whole run's CPU to 1,180 s. With all of them, and with
[the leader's own changes](a-million-shards.md), two runs took 40.6 and 39.5 s, and moved 0.2% and 0.4%.

## Beginning asleep

Nobody can be elected in the term that every log starts in, so the seal gives that term away. The comment of `internal/replication` has the rule, `group.pml -DASLEEP`
the model, and a quarter of the simulation's seeds play it.

| Option | Verdict |
|---|---|
| Founders store a vote for the planned leader | Not built. It is safe only if all founders agree, and one with an old disk may found after the record has forgotten whom |
| Appoint, but commit the empty entry at once | Not built. It keeps about ten messages, and races with the founding of the followers |
| Pretend that the followers have acknowledged the origin | Not built. A voter that missed the founding would look like an old disk |
| **Appoint, and make no Raft node until one is needed** | Chosen. It also took a node with 33,000 replicas from 897 to 651 MB |

The first write to a shard waits for one more round trip and sync. And a failover of 11,000 sleeping groups on four nodes took 6.3 s, against 2.8 s, in one run each. We did not profile that.

A wrong guess was that liveness would cover a leader that is cut off. A new peer counts as live for 3 s, and a small restore succeeded within that time.
So an appointed leader shows as leading only once its host has heard from a quorum.

## Why replicas moved

At full size, 35,727 of 39,319 moves spread the second pass, and none came from a stalled node. Tiny shards now have no second pass. Larger ones move only if
the gain exceeds the share of the first pass that is still to come. On modelled links that jitter, that took 204 moves to 146, where one pass makes 141.
On real processes with tiny late replicas it gained nothing: 378 and 403 moves before, 406 and 562 after.

## The scrubber

It read a tiny file in five parts, and slept before each. It now reads it once, and sleeps once for each MiB that it is charged. Just after a restore, a node with
33,000 replicas used 0.8 and 0.9% of a core, against 3.0%.

## Restarting everything

At a tenth of the size, a group exchanged 179 messages, with five campaigns: retries came before the answers to earlier tries. Delays now stretch with the number of
restarted replicas on the host that seek a leader. That left 64 messages. The time was 19 and 24 s before and 21 s after, on cores that other work shared, so a gain in time is not shown.
That run stretched the delays of failovers too. With 11,000 groups, clients then gave up before the failover ended, so failovers are now left out.

## What is still missed

| Goal | Now | Why |
|---|---|---|
| `many-shards` in 30 s | 40 s | The plan takes 6 to 7 s, and the machine is only 62% busy. We did not find what loading waits for; it may be 64 shards ahead with four syncs in turn on one shared disk. Tables open far behind their loading |
| A few hundred microseconds for a replica | 1.0 to 1.1 ms | Pebble opens each file about five times (15%), syncs take 15%, and the request 12%. The next redesign would attach many tiny shards as one file |
| All serve 15 s after a restart | Not measured at full size | A replica cost 1.8 ms before the stretching, and every group must hold an election |
| `thousand` | No figure | A run was stopped after 220 s, with 25 cores busy. Starved nodes could not reach each other or the store, and 2,940 replicas had moved |
| `dense` | No figure | At scale 0.03 it passed through every stage, and was stopped after 170 s in the last read-back |
