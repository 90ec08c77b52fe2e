# Zones before evenness, and room as a share of the disk

## Problem

Operators' trials showed that a cluster in three zones did not always survive the loss of one, and that it could fill its own disks.

| Trial | Result | Cause |
|---|---|---|
| A seventh node joins three zones of two | Shards were doubled up | The 1.05 bound outranked zones |
| A zone is killed during a drain | Shards stayed down in about two tries of five | A move had four voters, two of them in that zone |
| Small shards are merged | Doubled up on the way | Replicas were paired with the neighbour's nodes by position, not by zone |
| A zone is away for three minutes, with disks 73% full | Disks reached 98% | Repair began after two minutes, and its margin was 5% of what was still free |
| Two of nine disks are small | The job never ended | Merges ignored room, and room ignored copies on their way |

## Replacing a voter

| Order of steps for a, b, c to a', b, c | Survives | Verdict |
|---|---|---|
| Add a', then remove a | Not a's zone: two of four remain | The old order for a live member |
| Remove a, then add a' | Not b's or c's zone: one of two remains | The old order for a dead member |
| Joint consensus, all replacements at once | Every zone | Not built. It needs a new kind of log entry, which a process of the first release would read as an empty membership |
| **Joint consensus, one pair at a time** | Every zone, if the pair shares one | Chosen |

The log still holds an addition and a removal; a mark on the old voter's seat makes each replica configure its Raft node for joint consensus in
between. A process of the first release ignores the mark and needs three of four, which overlaps every joint quorum, so the two can be mixed.
Where several members are replaced at once, the leader pairs them by zone. `TestEveryStepOfAReplacementSurvivesAZone` checks each step of 300
random orders, and `TestAGroupInMidSwapOutlivesAnyZone` stops real groups between the two entries. The drain trial now passes eight tries of eight.

## Doubling up

The simulation checks every move of every test: one that costs a shard a zone fails the test if any node could have avoided that within 1.25 and
its disk. That check and a property test of the planner found two causes that we had not guessed.

- **The planner's cells.** With zones of 33, 34 and 35 nodes and 32 shards, one cell was given more shards than its smallest zone had places.
  Cells now count that capacity. If the places left lie one or two to a cell, cells are joined, at the price of more partners for each node.
- **The minimum count.** The balancer doubled up to lift a node to half the mean. It never has to: if the smallest zones meet 1.25, the largest
  holds at most 47% of the nodes, which gives each of its nodes 0.71 of the mean.

A fault test then showed a shard doubled up in 2 of 12 runs that paused a zone during moves. The replica lists fit an error of display: `shards` took any absent replica that had
once joined for an unfilled successor, and showed the leaving replica in its place. Two earlier guesses did not end those failures, but each was a fault that a test could reproduce:

- With two moves under way and one zone away, the leader would replace the absent voter with a successor from another zone.
- A draining node that was away for seconds had its replicas moved at once, to the other zones. A drain now gives its own node the usual two minutes before it doubles up,
  and nothing is doubled up until a new leader has heard from the nodes.

Undoing it used to wait for an idle cluster, so for hours during a large restore. It now runs before merges and evening, and once a second while a job loads.
That second pass counts all shards and the census only those of finished jobs, so they never run at the same time; one could otherwise undo the other.
At first a job's end did not wait for copies to a node that it found slow or absent. [That was wrong](../bugs/success-judged-by-the-plan.md).

## Waiting for a zone

Replacing a zone copies a third of all data onto the other two, which needs disks that are under 57% full, and must all be undone when the zone returns.
It buys little, since every shard then has two replicas in one zone. So a zone gets an hour where a node gets two minutes.

| A zone counts as away when | Verdict |
|---|---|
| All its nodes are | One survivor in 50, or the first to boot, would start the repair of all the rest |
| Most of its nodes are | Two dead machines in a zone of three would go unrepaired for an hour |
| **Three quarters are, and at least two** | Chosen, with up to two more minutes for nodes that return late |

## Room

Room is the distance to 85% of the disk, less the bytes left to load, the whole size of each copy on its way, and 1% for logs. Sizes are the leaders'
latest, since the catalog's can be far behind for a shard that clients have filled.

A node sheds from 88% down to 85%, and others accept only up to 84%, so replicas do not bounce. Deleted replicas free their space late, so the amount
to shed is fixed when shedding begins, and measured again only 15 s after the last replica has left. Without that, a slow clean-up would empty the node.

A full disk is not treated as an absent node, though a frozen or read-only one is. It still serves reads, and shedding replaces its replicas at once
and only as far as needed.

## On real machines

Twelve two-core virtual machines in three zones, each with a 3 GB disk, restored 8.5 GB, which left the disks 69 to 83% full. One zone, with a coordinator, was cut off for 165 s while four
clients wrote. After it returned, another 0.8 GB was restored. No operator step was needed, no disk passed 84%, none of 609 puts failed, and `verify` passed. One run.

## A drop behind a copy

With every disk full, drops hung. A shard's order was settled as a whole, so its fence counted only once a move had finished, and the move was waiting for the space that the drop
would free. Calling such a move off would cure only that case: any slow copy, under a repair limit for one, held up drops and renames too. The leader now reports committed
fences by themselves, and the catalog counts them while the members are still changing.
