# Moving less

## The problem

A restore of 36 TB moved 22% of all replicas, and left each node with 100 partners where the plan has 32. `many-shards` moved 17% among
equal nodes. A node gave work to a busy one as soon as that had passed it and looked a tenth faster over 30 s. All nodes are at about the
same place in the load order, so the first test meant little, and speeds wander, so work went back and forth.

## What each change gains

`BenchmarkWanderingSpeeds` models that run: 150 nodes and 140,000 shards, usual speeds from 0.6 to 1.4, each drifting by a fifth. The usual
speeds alone call for moving 10%. The job took 1.040 times its floor in every row.

| Rule | Moved | Partners | A table's mean wait, as a share of the job |
|---|---|---|---|
| Before | 17.6% | 100 | 0.488 |
| The giver must be behind by 5% of the time left | 9.9% | 88 | 0.493 |
| **And two nodes with 48 partners each become partners only for an idle taker** | 9.9% | 57 | 0.493 |
| The same with 10% | 9.6% | 58 | 0.498 |

On real processes at half size, one run each without and with the 5% rule, `order/half` took 1.036 and 1.028 floors, `unequal/half`
1.031 both times, and `slow-node` 1.058 and 1.057.

A slow leader made nodes look slow in two ways:

- It took a report's time to be when it read it. Reports now carry the node's own clock. In `TestASlowLeaderBlamesNoNode`, that takes 170 moves to none.
- It assumed that an order acts within half a second. It now measures its own lag, and adds that to this delay and to the deadlines
  for stalled and absent nodes. We expected this to be enough by itself, but it only took an earlier form of that test from 13 moves to 9. No test covers it alone.

The 5% rule and the lag together took `many-shards` from 70,968 to 73,485 moves to none, in three alternating runs on a quiet 32-core
machine. After 70 s, 90,513 to 102,904 shards had been sealed before, and 105,665 to all 140,000 after.

## When a zone loses nodes

In that run one zone lost two of its 50 nodes, and finished two and a half minutes after the others. We expected repair and loading to be in each other's way.
In the simulation, with 60 nodes of which one zone loses two at 34%, the job ended at 1.014 times what the links of that zone allow for its copy, and at 1.06
with unequal links. So the late end is the price of one copy in each zone. But the tables opened after 158 s, where the links allow about 139.

| Option | Verdict |
|---|---|
| Double up in the other zones, and move apart afterwards | Not built. The job waits for those moves too, and meanwhile a zone's loss would stop shards |
| Put off the repair of late replicas to the second pass | Not built. By arithmetic 148 s, and shards would have two voters for all that time |
| **Have a replica in the slow zone change passes with the shard's late one** | Chosen: `restore/firstpass.go`. It moves no data |
| The same between single nodes | Not built. A slow node would gather late replicas of sealed shards, which are the dearest to move |

| Test | Without the change | With it |
|---|---|---|
| `TestAZoneThatLosesNodesHoldsUpNoTable`, two of ten lost: tables open, as a share of the fault-free floor | 0.907 | 0.784 |
| The same: the job ends, where that zone's links need 1.25 | 1.292 | 1.291 |
| `TestRepairAndBalancingKeepToFewPartners`, six of 120 lost: mean and most partners | 57 and 75 | 43 and 49 |
| The same, after the six have been filled again | 55 and 75 | 45 and 48 |

The balance was the same in both. The new moves also led a seed of `TestFaults` to an older bug: with four zones and the only node of one failing, the census
took every shard to have a replica in each of the other three, saw no free move, and doubled shards up.

## Refilling from the backup

On twelve real machines, a job's last 15 s went to five snapshots of sealed shards that nobody had written to: 7 to 15 s for 200 MB, against 4 s from the store.
A new replica of such a shard now starts as a late one does, with the founders' first state and no data. It loads once the leader has sent it the log.
The leader cuts its log only after a command, so an unwritten shard has all of it, and any other gets a snapshot as before. Nobody needs to know which is which.

| Option | Verdict |
|---|---|
| A snapshot with no body, if both ends have the same files | Not built: a second way to fill a replica |
| Promote the new replica at once, as a late founder is | Not built. The shard would have three voters sooner, but the old replica, which may have the data and be only away, would be deleted |
| **It stays a learner until it has its data** | Chosen. No promise changes |
| Load as soon as the record arrives | A load holds the span, and would keep out the snapshot of a shard that was written to |
| Have the coordinator judge whether the store is the limit | Built first. Nodes under a rate limit say that it is. The node's own rule for late replicas now decides |

The gain has not been timed: the simulation and the lab's links charge a snapshot and a download alike.

## Not done

- A shard that has all three copies has forgotten what it was made of, so its replicas still move by snapshots. With `--ready-copies 3` that is every open shard.
- With `--ready-copies 1` the first pass is the planned leader's alone, and does not change zones.
- Merges and the spreading of a second pass do not heed the limit on partners.
