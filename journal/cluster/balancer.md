# The balancer

## Problem

P4 and P5 must hold on real leaders when a job succeeds, after any faults, and again after drops, added nodes and small
restores. The scatter alone cannot give that: with uneven zones about 1% of later small jobs find every fitting node at its
cap, and a dead node's leaders fall where elections put them.

## Decisions

**No plans.** Every round recounts the cluster and orders the next step of everything. A merge takes up to three moves, a
freeze and a commit, yet nothing records that it is under way: a small shard prefers the neighbour with which it already
shares most nodes, so a pair that has begun to move stays a pair, across failovers too. The price is a scan of all shards
per round. Rounds are spaced to take at most a tenth of the time, and are skipped while jobs load.

**Leaders by augmenting paths.** The obvious rule hands a lead to a fellow replica that leads at least two fewer. It sticks
on a slope (3, 2, 1 along a chain), and with about one shard per node P5 demands a perfect matching. A breadth-first search
passes leadership along a chain of shards instead; when no chain is left, no assignment is more even. The obvious rule was
rejected by that argument and not built.

**Success does not wait for the impossible.** If a bound is broken but there is no move to make and none in flight, as when
disks are full, the job ends. Likewise a small shard whose only neighbours belong to a job that is still loading does not
hold up its own job, or a small job would wait for a huge one.

**Moves need a quorum.** A sealed shard's members are changed only while it serves. Otherwise three nodes started with their
disks unmounted would be given new replicas, and on remounting would delete the real ones to make way.

**Freezes time out.** One replica cut off from its peers, but not from the coordinator, would keep a shard frozen for as long
as the partition lasts. After 3 s the merge is called off, and the shard rests for 15 s. Only liveness depends on that clock.

## Moving work from slow nodes

A node is slow if it loads at well under the median rate, and would finish well after the median node. Its unfinished
replicas go, least begun first, to whichever node would finish them soonest, within P5's maximum. Comparing with the median
and not with a target is what keeps a full store, behind which every node is slow, from causing moves.

The first version was wrong under shared downloads: it moved 213 to 249 of about 300 replicas with no slow node at all,
because a follower's rate is its leaders'. Nodes now say when they are waiting for others, and are not judged then.
At scale it was wrong again: see [false-slow-nodes.md](../restore/false-slow-nodes.md).

## A replacement that cost the majority

A node holds one replica of a shard, so a replacement placed on the node of a leaving replica deletes that one. The first rule
allowed it whenever the other two replicas ran. Chaos seed 20119, the 120th run of a batch and after some 900 passes, showed that to be
wrong. A move had added its joiner, so the group could have four voters. Another replica's disk was then lost, repair chose
the leaving replica's node, and two of four voters remained: the shard never elected a leader again, after a single lost disk.
We found it by starting the kept disks and printing the shard's record.

The simulation could not have caught it, since its nodes count any two running replicas as a majority. Forbidding it outright
is not enough, because a four-node cluster whose joiner dies has nowhere else to go.

| Option | Verdict |
|---|---|
| Leaders report their voters, and a leaving replica is displaced only if the other two are the only other voters | The first fix. A promotion that is in the log but not committed is not seen, and commits afterwards |
| Report the log's voters too | Not built. The promotion can still be proposed after the report |
| Put the leaving replica back in its place | Not built. The group may have removed it already, and ids are never reused |
| **Never displace it; abandon the lost replica first** | Chosen |

`Abandon` orders the group down to the two replicas that run. Membership changes are serial, so once that order has settled no
promotion can follow, the leaving replica is out, and its node is an ordinary target. No report is trusted for safety. The
shard has two voters until its new replica is filled, as it had before. `TestRepairKeepsALeavingVoterUntilItsGroupHasLetItGo`
fails on the first fix, and `TestAGroupGoesOnWithoutAnAbandonedJoiner` runs real groups. One of the two may die before the
order settles: see bug-second-failure-stalls-repair.md.

## Where a dead node's replicas go

Repair chose the nodes with the fewest replicas, which during a job are those that have just lost work for being slow. On 135
machines, a few nodes then finished alone for 30 s. In the simulation, with 18 nodes, one at a tenth of the speed and another
dying at three quarters, the slow node went from 3 replicas to 29 and the job took 583 more steps. While a job runs, repair
now picks the node that will have the copy soonest, by its work left and its measured speed: 26 steps.

With that, 2 of 1,000 seeds of the fault simulation ended past P5's maximum of leaders. Four nodes may lead 15 of 63 shards each,
and the fifth, exempt from the minimum, held one replica. No handover could help, so the job ended. Such a node now gets a
replica to lead. 1,500 seeds then passed.

## Zones after a fault

Two rules doubled shards up without need. Work left a slow node for another zone whenever no node of its own zone would finish
it sooner. And with a dead node, the job still evened out to 1.05 before success, since only a live named node loosened P5;
the dead node's zone could not hold its share within that. In the simulation with 24 nodes, 1 and 15 shards were doubled up
while the zone's nodes had five or more places left. Now none is. Never doubling up for speed was rejected by arithmetic: with
two nodes a zone, a slow node could shed only a quarter of its work. The benchmarks have one zone, and cannot show this.
