# An overload that outlasts its cause

## The problem

On 1,008 nodes with 1.1 million shards and a sixth of a core each, cutting off one zone failed nearly every request, in the healthy zones too. Four minutes after a restart the cluster had not come back. Each node had 1,500 connections, against 160 at rest.

Ninety nodes with 30,000 shards on three cores do the same, although they idle at half a core. Each second, 5,400 campaigns won 57 elections. A turn ended after a second even if its messages were still queued, and retries needed none.
Every call of over half a second started an echo and a probe, and every search for a relay had six strangers dial the address.

## What was built

| Part | Rule | Code |
|---|---|---|
| Receipts | Frames say how far their sender has read. A replica repeats nothing that is unread, and keeps its turn meanwhile | `replication/receipts.go` |
| The sweep | News of a peer wakes 16 replicas at a time | `replication/sweep.go` |
| Pace | Turns and the sweep slow down while the host's own timers are late | `replication/pace.go` |
| Slots | A test of a path keeps a slot for ten times as long as it took | `rpc/testslots.go` |
| Relays | Searches ask the target's neighbours first, and only over open connections | `rpc/relay.go` |

## What each gains

The ninety nodes were pinned to two or three cores of a 32-vCPU machine, with six such clusters and one other benchmark side by side. A client sent ten requests a second, each a put and a get of any key within 5 s.
nftables cut one zone off for 35 s, and 40 s later everything was killed and started. Each cell has the percentage of requests that succeeded in three runs, counted from 10 s after the cut or the heal, and from 30 s after the restart.
The first run was the worst in nearly every row, the release's too; we did not find out why.

| Three cores | Cut | Heal | Restart | Most sockets, for the mean node |
|---|---|---|---|---|
| The fifth release | 0, 0, 42 | 0, 0, 36 | 0, 0, 0 | 184, 137, 125 |
| Receipts alone | 0, 43, 80 | 4, 35, 61 | 5, 34, 64 | 148, 118, 106 |
| The sweep alone | 0, 0, 37 | 0, 0, 84 | 0, 0, 0 | 185, 182, 114 |
| Pace alone | 1, 56, 99 | 65, 84, 96 | 65, 100, 100 | 181, 125, 103 |
| Slots and relays alone | 4, 48, 89 | 2, 63, 98 | 0, 0, 0 | 141, 88, 86 |
| **All** | 100, 100, 100 | **98**, 100, 100 | 100, 100, 100 | 105, 82, 121 |

| Two cores | Cut | Heal | Restart | Sockets |
|---|---|---|---|---|
| The first prototype, below | 0, 0, 61 | 2, 53, 74 | 0, 72, 79 | 154, 94, 83 |
| Without receipts | 24, 78, 81 | 42, 92, 97 | 33, 93, 100 | 134, 88, 84 |
| Without the sweep | 11, 5, 50 | 28, 77, 83 | 68, 100, 100 | 118, 99, 88 |
| Without pace | 0, 0, 16 | 4, 41, 54 | 0, 12, 6 | 92, 88, 83 |
| Without slots and relays | 0, 1, 1 | 25, 12, 50 | 16, 14, 58 | 155, 152, 151 |
| **All** | **79, 71, 86** | **88, 94, 98** | **97**, 99, 100 | 87, 94, 86 |

The goal is 99. Three cores met it in eight stages of nine, and **two cores miss it**. No part is enough by itself. Receipts matter least while the others keep the queues short, and most in the run where they did not.
Slots and relays were not measured apart, nor were the changes to elections below.

The row `overload/2-cores` of `longshore lab bench` cuts through the lab's proxies, which go on accepting connections. On a busy machine, one run served 86, 75 and 91%, and its fullest node had 301 sockets at the end of some stage.
Its first form began straight after the restore, and failed requests with no fault: ten seconds later the nodes' own follow-up work filled the cores. It now rests first.

## What it costs an ordinary failover

Six nodes held 2,400 shards on the simulated clock of `test/whole`, where CPU takes no time. Each cell is one run, and gives the seconds until every shard was listed as serving, polled five times a second.

| | A node is killed; round trips of 1 ms | All nodes restart | A node is killed; 60 ms | All nodes restart |
|---|---|---|---|---|
| Receipts, the sweep and the changes to elections switched off | 2.8 | 0.9 | 3.3 | 4.9 |
| Likewise, with an eighth as many turns | 2.8 | 5.7 | 13.4 | 36.3 |
| **As built** | 3.1 | 0.9 | 3.3 | 5.0 |

On real processes, with 6,000 shards and eight cores, the p90 of requests from 3 to 6 s after a node was paused was 11 to 22 ms, against the release's 10 to 11. With round trips of 60 ms it was 0.60 s for both. Those runs also timed all shards, but with a check that could pass too early.

On a machine that is short of CPU, the shards that nobody asks for wait. A minute after the restart on three cores, `status` still listed 14,000 to 18,000 as unavailable, although every request succeeded. [Sleeping shards](sleeping-shards.md) would end that.
A restore that fills its nodes' cores slows their handovers and unrequested elections too, but `many-shards --scale 0.1` on four cores of a busy machine showed no loss. In three runs each, in turn,
its restore took 14.1, 14.0 and 14.7 s, against 15.3, 15.7 and 15.0 with every part switched off. Its failover took 3.7, 3.4 and 4.4 s, against 4.2, 4.3 and 4.6.

## What failed

- **The first prototype** had receipts, an eighth as many turns at all times, a ration of 32 and then a trickle for each of three kinds of test, and relays over open connections only. It passes on three cores, but its few turns make a restart six or seven times as long where CPU is plenty.
- **Setting the number of turns by round trips** ([the patch](overload-round-trips.patch)). Receipts timed each link, and a host doubled or halved its turns by whether most trips were within 100 ms of the quickest. On two cores it served 29 and 41% in a cut, where lateness of timers then served 93%.
  That step also slowed the sweep and asked fewer relays, so the gain is not the signal's alone. But a host that is cut off has no round trips, all are slow after a restart, and a link that a restore fills would have stopped the elections. Timers have none of those faults, and need no field in a frame.
- **We guessed that elections were the whole loop.** With only eight turns for each node, a cut still began with 20,000 rounds a second. Every replica that watched a lost peer woke at once, frames waited behind them, and healthy peers were taken for dead. Hence the sweep.
- **Candidates threw their own elections away.** One that had its votes stood again after half a second, while its witnesses were still answering; there were up to twice as many repeats as first campaigns. It now waits for three tries.
- **A request split the vote.** It took both survivors out of their queues at once. They now line up again, and a member that has supported a campaign waits for it.
- **A ration of tests lets a zone that stays away use it all up,** and a refund for quick tests needs a threshold. Slots that rest in proportion need none, and the Go client's retries already work that way.

## Every repeat, and why it does not grow

| Work | When answers are slow |
|---|---|
| Campaigns, questions of recovery, heartbeats, requests for witnessing, a read's questions | One unread try for each replica or read. A leader with writes in its log still repeats by the clock, at doubling pauses; its writes are bounded. A hello or a reconnection restarts a campaign, in a turn |
| Handovers | They take turns, and one that fails waits 10 s |
| Calls to witnesses | One at a time, and one a second to a witness that hangs: no more than at rest |
| Changes of witnesses | One at a time, and only to a host that answers. A witness that answers is kept, however slowly, unless its call takes 10 s |
| Liveness | Its limit doubles after a second false alarm. Each change goes through the sweep |
| Echoes, searches, test handshakes | Slots. An echo no longer starts a probe too, and a silent link gets none |
| A watched call's probes; the client's probes of suspects | One at a time for each address |
| Dials | One at a time for each gRPC channel, with timeouts that double |
| The client's retries and look-ups | [Already bounded](../bugs/retry-storm.md) |
| Sessions; the leader's calls to keepers; its tests of nodes | One at a time for each node, with a pause after a failure |
| Borrowing records while the catalog is down | A round every 2 s at most. **Answers that take over a second are thrown away,** so it does not grow, but on a starved cluster it costs about a quarter of a core in all and achieves nothing |

The older spacing of tests by slow handshakes (`rpc/congestion.go`) stays beside the slots. It limits the first burst, which they do not, and it is what let [a thousand nodes start](../bugs/connection-storm.md). We had no cluster of that size to try without it.

## What is left on two cores

In a cut, calls to witnesses rise from 320 to 1,500 a second, since elections that go one at a time share no stamps. Searches for relays make 600 calls a second. The scrubber's first pass takes a third of a core, and does not yield.
At the heal, 3,000 or more handshakes take a third of the CPU or more for six seconds. Nothing here has run on a thousand nodes.
