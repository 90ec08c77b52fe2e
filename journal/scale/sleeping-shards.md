# Sleep as a shard's normal state

## The problem

A restart or a zone's loss made every group recover and elect: some 30 messages, and 1.6 to 1.9 ms of CPU for each replica. [A budget](overload.md) kept that from feeding on itself, but the work was still done.
On ninety crowded nodes, half of the shards were listed as unavailable a minute after a restart. An experiment that woke only requested groups served every request for a third of the CPU, but `status` called 29,600 shards unavailable.

## What was built

| Part | Rule | Code |
|---|---|---|
| Sleep | A voter without a leader stands for no election until a request, a member or an order needs one. The request waits on the node, for a second at most | `replication/sleep.go`, `node/sleep.go` |
| The slow sweep | Each host wakes four sleepers a second, and fewer while its timers are late | Likewise |
| Settlements | A restarted host asks each peer once for a digest of its answer about every shared group. A replica whose own answer has that digest needs no message | `replication/settle.go` |
| The coordinator | The replica that would lead stands for the leader, so jobs that call a leader wake the shard with no code of their own | `health/sleep.go` |

Sleep changes when a replica acts, and never what it may do. A sleeping replica keeps its Raft node, and only lacks an alarm. A shard does not go back to sleep: an idle leader costs nothing, so a shard that is written once a minute pays for one election in all.

A settlement is only a shorter way to send the answers of recovery, under the same conditions. `twins.pml` has it as a step, and fails if it compares only terms, skips the meeting of runs, or skips their accounting.
The receiver compares the digest with its own answer when it uses it. So nothing is kept between question and reply, and a replica that changes meanwhile is no special case.

Recovery no longer takes turns, and the queue of turns no longer sorts groups by their hosts. Turns remain for orders, for handovers, and below cluster version 6.

## What keeps a shard awake

| Case | Why |
|---|---|
| A member may lack an entry | The write would have one copy for as long as the shard slept. A member that was away during recovery is compared when it returns |
| A command is unapplied, as after a crash within seconds of a write | Waking would change the data, and a backup's cut would fail on each such shard in turn |
| An order, a late replica, damage or a full disk | Only a leader can deal with it |
| Its record says that it is small or too large, or it has had a drop since it was measured | Only a leader measures |

Two things wait for real leaders. No copy is called spare on a sleeper's word. Nor are bytes evened out while any shard sleeps: the simulation moved a replica for a skew that was only a mix of old and new sizes.

## How `status` tells sleep from an outage

A replica says that it is asleep only while it reaches a quorum's nodes. It goes on saying so for 3 s after it is woken, or until it has a leader. So a shard that cannot elect shows at its first request, or when the sweep reaches it.

| Option | Verdict |
|---|---|
| Infer sleep from enough running replicas, so that a zone's loss changes no report | It would call a shard asleep whose leader is only cut off from the coordinators, or whose followers have yet to notice its death |
| Require a quorum of sleepers | Followers report their new leader before it reports itself, so the sweep would always keep some shards `electing` |
| **One sleeper, if all present members run; or else a quorum** | Chosen |

## Results

Each figure is one run on a 32-vCPU machine with the data in RAM. The earlier ones come from [other](overload.md) [runs](taking-turns.md), and were not repeated beside these.

`many-shards/uneven` ran before the changes to handshakes and the background check below, and was stopped before its keys were read back.

| Stage | Look-ups' p99, ms (goal 100) | Slowest `status`, ms (goal 200) |
|---|---|---|
| Quiet | 42 | 72 |
| A zone away | 22; earlier 280 to 1,200 | 91 |
| Its return | **153**; earlier 500 to 900 | 88 |
| A new leader | 78 | **1,151**. The first call waits for the nodes to find that leader, as far as we can tell from the code |
| After the restart | 17 | 27 |

After the restart, a put and a get of any key took under a second from 9.8 s on, where it had been 27 s. All shards were listed as serving after 17.5 s, against 54. The nodes used 428 CPU-seconds in the first 30 s; a whole restart had taken about 780.

`overload` ran three times side by side, with ten cores for each cluster, and every key was read back. It cuts through the lab's proxies, where one earlier run on two cores served 86, 75 and 91%.

| Cores | Cut | Heal | Restart | Sockets of the median and the fullest node: at rest; at the cut's end |
|---|---|---|---|---|
| 3 | 100% | 100% | 100% | 100 and 200; 130 and 249 |
| 2 | **97.5%** | **96.7%** | 100% | 70 and 109; 97 and 134 |
| 2 | **94.0%** | 99.3% | 100% | 69 and 97; 95 and 139 |

On two cores the last failure came 10 to 17 s after a cut or a heal, and the goal allows 10. The nodes used 1.7 cores even before the cut. We take that to be the background check, whose pass began just then, but did not profile it.
A first try had five clusters of six cores each, and is no measure of outages: two never ended their restores, and the others were still short of CPU when the faults began. Those served from 0 to 100% in a stage.

An ordinary failover was timed on the simulated clock, with six nodes and 2,400 shards, until a put to every third table had succeeded.

| Seconds | The process is killed | The machine loses power |
|---|---|---|
| No sleep and no sweep, as in the fifth release | 3.37 | 3.41 |
| **Sleep, as built** | 3.39 | 3.51 |
| **And** a peer whose links end and whose port refuses connections is dead at the next beat | 0.80 | 3.52 |

That rule was in the runs of `overload`, where it can act only in the restart. It decides only when a replica acts. A firewall that resets connections looks the same, and then costs what any false alarm does.

After a power cut the list of shards names the dead leader for 3.8 s, against 3.1. No election replaces its report, so that waits for its session to end.

## What failed, or was not built

- **Votes in the settlement,** and leaders that make no entry, were designed and [modelled](votes-in-a-settlement.patch). They hold, with an old disk over three terms and with a clone. They would still elect every group, and a first request was quick enough without them.
- **An appointed leader that lost its quorum first took office,** and so wrote an entry that nobody else had. A third of the groups would have been unequal, and awake, when a zone returned. It now just resigns.
- **We expected elections to be what was left on two cores.** With sleep, replicas took 5 to 15% of the CPU in each stage. Handshakes took 12% in the cut, 32% after it and 17% after the restart, and the background check 9% after the restart.
  Servers read about three times as many hellos as there were handshakes that ended, so tests of a path no longer overlap beside a dial. The check now waits for a node's start, and slows with its timers. Neither change was measured by itself.
