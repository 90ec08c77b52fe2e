# A restore on starved cores

## The problem

`lab bench thousand` did not end on a contended host, nor did 120 of its nodes on two cores. Their progress went backwards, from 24% to 5% after three minutes.

All runs here are `thousand --nodes N`, pinned to one or two cores of a machine that other programs also used. Each is one run, so only the difference between ending and not ending counts.

## The loop

A node's profile was flat, in the collapse as before it: a quarter in Go's monitor, a tenth in handshakes, and no other part over a tenth. So we logged at the leader how far apart each node's reports came.
The median node's longest gap in ten seconds was 1 to 3 s, and the worst node's was three to five times that. A session ended after 4 s.

1. The latest nodes lose their sessions, and 3 s later their work. What they had loaded is thrown away.
2. The others get new partners, each of which costs handshakes and then heartbeats for good. More of them are late.
3. The catalog's keepers are late too. A session opens only after they confirm the leader, and **a confirmation that took over a second was dropped and begun again.** Ten nodes stayed out for up to two minutes, and `status` did not answer.
4. A new leader meets a few nodes first, and gives them everybody's work: 680 moves, with nine nodes present.

## What was built

| Change | Code |
|---|---|
| Every timeout on a node grows by eight times the median node's lateness, up to a minute: its session, its replicas, its orders, its place as a keeper, its test of the store. Lateness is the second longest gap of the last 30 s, less the usual 0.6 s | `health/slack.go` |
| While that lateness is over a second, no work is stolen, a lost session is no debt, and progress lines name the processors or the network | `restore/steal.go`, `bottleneck.go` |
| A confirmation is asked for once | `stalls.go` |
| While most nodes are away, their replicas wait the full two minutes | `balance/absence.go` |

The median makes one zone's loss or one bad node count for nothing, and the second longest gap does the same for one pause of the leader. The price is that a node which really hangs among late ones is given up later, by up to a minute.

| Nodes, cores | Code | Result | Moves, for about 15 replicas a node |
|---|---|---|---|
| 54, 1 | Before | 4% after 142 s, with five nodes present | 1,752 |
| | Only a fixed 64 s for a session, as a test of the guess | Ended in 134 s | 104 |
| | The slack and the rule for most nodes | Ended in 174 s | 76 |
| 66, 1 | The same | At 97% when stopped after 5 minutes | 753 |
| | All | Ended in 153 s, and no session was lost | 43 |
| 120, 2 | Before | 5% after 190 s | Not read |
| 132, 2 | All | Ended in 397 s | 94 |

The last two changes were not timed apart. The runs marked "All" lacked three small parts: gaps across sessions, the excuse for a lost session, and the test of the store.
No run read every key back: one failed in `verify` with "not the leader", since that call's own timeouts are fixed, and we stopped the others.

**Wrong guesses.** We expected the nodes' own timers to show the starvation, as they already report how late those are. That was only 20 to 150 ms while reports were seconds late, since a report needs several wake-ups in several processes.
It is good only for telling processors from the network. We also looked for one costly activity to ration, and there was none.

## A request that was made only once

`TestARestoreOnStarvedNodesEndsAndMovesLittle` holds up each node's messages to the coordinators. Without the slack, two of its nine nodes are live after six minutes. With it, three runs of about 50 still never ended: one late replica waited for a snapshot.
A restored shard's leader is appointed and has no Raft node, and a follower that needs it says so in one message. If a full link was replaced just then, the follower sent only a hello, which such a leader ignores. Hellos now carry the need.
We found that by reading, and a test of replication shows it. Twenty further runs all ended, which is too few to prove that it was the only cause. About one run in 25 still gives a node up and moves up to 8 replicas of 54, which was not traced. So the test's bound of a tenth is marked as a known issue, and it fails outright past a half; the collapse on real processes moved every replica twice.

## What is left

- A node still leaves a coordinator that is silent for 2 s, and a copy starts again after a long pause of its path. On a simulated network that froze each node for 2 to 12 s at a time, all tables opened, but one late replica was still not filled 170 s later. That may have been the lost request above.
- Each node had 60 to 110 sockets. Once heartbeats alone fill the cores, nothing here helps.

## Why `thousand` begins late

With its 64,000 tables and links of 0.2 MB/s, on 250 nodes:

| Seconds | Step |
|---|---|
| 6.9 | The leader reads the manifest, at the 50 kB/s that this store gives a connection |
| 2.5 | It claims the tables' names: 8 bytes each, which do not compress, over each keeper's link |
| About 7, from 0.43 for each of the first batches | It writes the tables, 4,096 to a batch |

Loading was meant to overlap the third step. But the smallest tables come first, and **the first 14 of the 16 batches held 23 shards of 1,193**. So nearly all nodes idle for at least 17 s, which is 0.19 floors, and the goal of 1.20 leaves nothing for skew and headers.
We had guessed that the keepers' own downloads slowed the plan; the early shards were on other nodes.

Tables and shards must be written in the order of their ids, which follows the order of loading. Writing the large tables first needs other log commands, and was not built. With keepers on links of 1 Gbit/s, the last two steps would spend 15 ms on the wire.

## Evening out leaders

A search for a chain of handoffs began at every node that led more than the emptiest, and gave up only after all the shards that it could reach. It now begins only at nodes that are out of bounds, and goes backwards from those that lead too few.
Returning 400 leads to two of 300 nodes, with 60,000 shards, took 20,104 reads of shards and not 67,644, which includes all the leader's other work. It was not run with a million shards.
