# One rule for moving work

## The problem

Work moved by two mechanisms: a verdict of "slow" under 0.4 of the median speed, and stealing that stopped at 1.05 times the mean. Six of
30 links at 0.45 took 1.74 to 1.83 times the floor on real processes, and at 0.2 they took 1.04. Tables also came late, at 2.1 times their turn, because
a slow node held one replica of nearly every table. The old scheduler is in commit 773a026.

## The simulator

The leader's decision function moved into a pure package, so the simulation runs the real one. A finer model (`fleet_test.go`) has steps of
100 ms, reports every 500 ms, orders one step late, two downloads side by side, a store with a limit, and followers that copy from leaders.
It does **not** run the node's real download scheduler, which is tied to sockets and a mutex. That omission cost a round; see "Real processes".

Unless said otherwise, figures are from that model: 30 nodes, 320 shards, three seeds. "Order" is the mean time until a table is ready over
that of loading the 60 tables one by one. There are 960 replicas.

## Steps, each with its own gain

| Step | Equal: time, order, moves | Six at 0.45: time, order, moves | Note |
|---|---|---|---|
| Old scheduler, bound raised to 1.25 | 1.01, 1.21, 0 | 1.06, 1.62, 105 | The bound alone removes most of the cliff. One link at 0.45 still cost 1.11 |
| Take what you have passed and would finish sooner | 1.02, 1.10, **1,090** | 1.03, 1.12, 2,150 | In effect one global queue: a replica went to whichever node was free first, again and again |
| And gain at least one task's time | 1.02, 1.11, 390 | 1.03, 1.11, 580 | Placement alone puts equal nodes three shards apart |
| Instead: only if the taker also ends its whole share sooner | 1.015, 1.20, 8 | 1.03, 1.15, 185 | Moves now only go towards the final balance. Order on equal nodes is lost again |
| And plan each stretch of the order evenly | 1.015, 1.13, 10 | 1.03, 1.12, 155 | Order on equal nodes belongs in the plan, where it is free |
| And require a tenth sooner | 1.015, 1.13, **0** | 1.03, 1.14, 113 | Replaces a tolerance that grew with the job's age |

In the plan, stretches of one replica a node *in place of* the cost per table left 160 moves under the third row's rule, and spread tables badly.
Stretches of 1 and 4 beside it cost the evenness of leaders' bytes (1.034); 2 and 8 did not.

One or six links at any tenth of the speed now end within 1.02 to 1.04 of the floor in one zone. With three zones one link at a tenth costs 1.09,
because its zone has lost 9% and the floor ignores zones. A fifth of the links dropping to 0.3 by turns costs 1.05 to 1.08.

### Which speed

Nodes with one core download and read back by turns. Five such clusters, in steps, where the slowest zone needs 377 to 459 and the old scheduler took 395 to 480:

| Speed | One core | A link that drops to a tenth late |
|---|---|---|
| Last 3 s | 440 to 508 | 1.03 |
| Last 30 s | 390 to 483 | **1.21 to 1.24** |
| The lower of the two | 442 to 511 | 1.03 |
| Their mean | 391 to 488 | 1.03 to 1.13 |
| 3 s for the next tasks, 30 s for the whole share | 416 to 510, with half the moves | 1.03 |

The last was chosen. It is about 4% behind the old scheduler on that model, which is a known cost.

### The deadline

"No progress for 5 s" was wrong three times. A node whose link is full of copies for repair loads nothing; treating it as stalled doubled
up 20 shards and made a job with a dead node take 621 steps, not 541. A node that serves one job and starves another is not stalled either, so progress is per node.
And a replica whose read-back takes longer than the deadline would move for ever, so the deadline is at least half the time since the last seal.

## Real processes

The first version met the goal for six slow links (1.06 to 1.09) but made `even` worse than the release (1.05 to 1.08 against 1.03 to 1.06, with the machine
saturated by seven runs at once), moved 70 to 110 replicas among equal nodes, and received 3% to 9% too many bytes. Logging each move showed two causes, neither in the model.

- The step from small tables to large ones counted as a change of urgency, so two seconds in, every node thought itself free and took begun replicas. Only an operator's rank counts now.
- A real node has four to eight replicas begun, and finishes them roughly in order. Assuming that they end together made one with 1% left look seconds away, and it was started again elsewhere.

With both fixed, on 15 nodes, `even` moved 2 replicas and received 3.02 copies, where it had moved 38 and received 3.08.

## Backups

The same rule replaced the backup's own stealing and overtaking. In its model, the worst of ten seeds went from 1.39 to 1.20 with one slow node,
from 1.23 to 1.12 with two dead ones, and stayed at 1.07 with none. Repair does not use it: a copy has one source and is placed once, by finish time.

## Each constant has a test

Ten constants decide moves, where 26 decided moves and "slow": `Delay`, `speedError`, `Window`, `Recent`, `Memory`, `stallTimeout`, and four waits for absent nodes. Each was turned off in turn,
and a simulation test failed. Three of the waits had no such test, and got one. The scheduling code went from 757 lines to about 740.

## Not built

**Fetching the last replicas twice.** A begun replica moves only when the taker would finish it from nothing half a second sooner, so a race could
gain only where that forecast is wrong. The model's whole excess over the floor is 2% to 3%, of which equal nodes show 1.5%. A race needs a fourth member
of a loading shard in the catalog, the seal and repair.

**Doubling up for speed.** The old scheduler let a slow node's replicas leave their zone. In a zone of four, a node at a tenth of the speed now keeps a
quarter of its share, and the job takes 136 steps where it took under 81. Zones were ruled to come first.
