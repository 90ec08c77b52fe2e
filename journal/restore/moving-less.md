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

## Not done

- Repair and loading are not planned together, and a lost replica that nobody has written to is still copied from a peer, not from the store.
  A zone that loses two of 50 nodes has 4% more to load in any case.
- Repair, balancing and the spreading of a second pass do not heed the limit on partners.
