# Spreading load

## The problem

The balancer spread replicas, leaders and bytes. With the busiest tenants in two shards of 67, two nodes' links were full, four were nearly idle, and nothing moved or said so.

## What is measured

Each node counts the requests that it serves as a leader, and reports its 16 busiest shards and tables once a second, with one sum for the rest. An idle node sends nothing.
A figure in each replica's report would have cost a report for every shard that is used, and broken the sharing of equal reports.

Load is counted in requests and bytes, and not in processor time or queues. Those would show which node is at its limit, but not which shard to move, and a restore would show in them too.

## What must not cause moves

| Traffic | Why it does not |
|---|---|
| A restore, a standby's patches | They are no client's requests |
| Bulk writes and long scans | They are shown, but add no load. So an application that writes only in bulk is not spread |
| Uniform requests | With few shards they load nodes unevenly too. So spreading also needs a shard with 1.5 times its share by bytes and by count, or a few of a shard's many tables with a third of its load. A cluster of one shard and one table is therefore never split for load |
| Appends | A split at the median would leave a cold half, again and again. A key must divide two samples in a row |

## The steps

In order: split a shard that has more than a node's mean load; move a lead; split a smaller one; and only when none of those has been possible for 5 s, copy a replica, with the lead. Cold shards then make up the counts.

Wrong guesses, in the order in which they showed:

- **That a copy is just a costlier move.** The first version took the step that gained most, and counted it as done. The hot node then sent two copies through its full link, and was given another lead meanwhile.
  Throughput fell from 3,400 requests a second to 1,500 for 25 s. With leads first, one copy for each sender, and the load counted at both ends, it fell to 2,600 for 10 s.
- **That a shard with no known split key has none.** One with 2.3 times the mean was copied whole, which took 35 s and kept it from splitting. Such a shard now waits 15 s for its key.
- **That a move should gain a share of the node's load.** A node that follows thirty shards, each of them small, then shed nothing: in the simulation it stayed at 3.0 times the mean.
  The margin is now on the other side: the target must end up below what the source had. That is also what rules out the reverse move.
- **That the counts can always be made up with cold shards.** A node whose shards were all hot gave its leads away, fell under P5's minimum, and got them back every five minutes.
- **That uneven use stays visible.** After a fault had interrupted the first splits, two equal halves with few tables each looked uniform, and spreading never went on. A warm shard that was split for load now counts as uneven use.
- **That merges can wait for even counts.** Bringing two shards onto the same nodes breaks the bound for a moment, and the balancer moved the replica back. They now go first, as small shards' merges do.

In 72 simulated clusters of 6 to 12 nodes, all of one node's shards turned hot, with noise of 10%. The busiest node went from 2 to 4 times the mean to under 1.5 in all of them. After three minutes, one cluster made one more move, and the others none.

## The benchmark

| `after/hot`, three runs on an idle machine | First 5 s, requests a second | Last 5 s | Gain |
|---|---|---|---|
| Copies ordered as soon as no lead could move | 3,100 to 3,400 | 3,700 to 4,400 | 1.13, 1.19, 1.29 |
| Copies last, and none that makes its sender the busiest | 2,200 to 3,200 | 4,300 to 4,700 | 1.32, 1.77, 2.05 |

The goal of 2 is missed, and the second row's first periods were lower too. A copy gets a quarter of a full link of 1 MB/s, so it takes 15 to 25 s, and costs its sender's clients as much.
No run on that machine passed about 5,000 requests a second, with over ten cores in use, while runs on another reached 7,200 to 9,600 with such layouts. So the lab itself may be the limit there; that was not checked.
The load also leaves out what followers spend on confirming reads, which matters on a link this thin. YCSB A and C on three nodes were within the noise of the commit before.

### On the simulated clock

The same scenario in `test/whole` takes processors out of the question. It listed the shards every 5 s.

| Hot shards' leaders at first | First 5 s | Best period, after splits and changes of leader | While copies run | Last 5 s |
|---|---|---|---|---|
| One node | 1,690 | 4,410 | 2,550 to 3,370 | 2,650 |
| Two | 2,550 | 4,010 | 2,840 to 3,200 | 3,620 |
| Two | 2,950 | 4,360 | 2,890 to 2,990 | 2,930 |

- **From two leaders, twice the throughput is about what six links can carry.** A node that only leads serves 1,450 requests a second. One that also follows the other hot shards serves at most 1,130, and one that follows both ranges about 600.
- **A copy costs 30% of all throughput, for 10 s or more.** Its sender's link is full, and clients that wait for answers all end up waiting there. Here the copies go on past the minute, and win back little within it.
- **Copying only for nodes with 1.5 times the mean, not 1.3,** gave gains of 1.38 and 1.36, against 1.42 and 0.99. It also failed one simulated cluster of twelve, and was not kept.
  Most of those copies relieve the node that follows both ranges, at the cost of leaders that are as full. Moving the sender's other leads away first was not tried.

One more run on real processes, on a busy machine, gained 2.34. It had reached 2.6 after 25 s, and lost a third of that during a copy.

## Small shards

P4 allows one small shard for every 50 tables, which could have gone to hot tenants. But it also promises that every small shard is merged, and at real sizes a MiB is a tiny part of a shard. So no split leaves one.

## What is stored

Only that a shard's start was chosen for load. Without that mark, merging cool neighbours would undo the even shards of a restore's plan. A new leading coordinator hears the load within seconds, and waits five minutes before it calls anything cool.
