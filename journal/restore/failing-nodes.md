# Nodes that are up but get little done

## The problem

Independent tests found three ways in which one live node kept a restore from ever ending, while `status` named nothing. Each fault had slipped between
verdicts that looked for a cause: away, frozen, read-only, full, stalled. Times are of single runs on six local nodes, on a busy machine.

| One node | Third release | With the rule |
|---|---|---|
| Takes 1 s for each sync | Still merging after 150 s, and ten reads waited over 2 s | A tiny restore ends in 24 s |
| Crashes as soon as it has joined | 19 of 20 tables after 150 s and 129 crashes | Ends after 4 and 12 crashes, in two runs |
| Has a disk that is 96% full | Still evening out leaders after 150 s | Ends. Such a node is no longer asked to lead |

## The rule

A verdict for each new cause would miss the next one. So the coordinator works out which replica each shard is waiting for, and charges its node for
being late beside its peers. [The manual](../../docs/troubleshooting.md#a-node-is-slow) has the numbers. Orders are worked out again only for shards whose record or
reports have changed, and the verdicts cost one pass over the nodes.

It replaced the sum of a node's recent absences, a pass over all shards that took leads off nodes that may not lead, and the balancer's own test for a silent disk.
Three older verdicts stay. *Stalled* moves a node's whole queue after 5 s, before any shard waits for it. *Frozen* and *a write has waited for 20 s* are reached
by the process itself, so they also work for coordinators, without a catalog, and when most nodes share the fault.

## What real processes showed

The first version passed the simulation and all three reproductions. Other examples, and a trial in `lab chaos`, found the rest.

| Finding | Change | Gain by itself |
|---|---|---|
| A node with 1 s syncs did each order in 8 s, which is hardly late. It was named after 43 s, and forgiven 10 s later because it had been given no orders | The test write is an order that is always due | The tiny restore: 75 s to 24 s |
| Replicas would not double up in a zone, because a failing node looked like one that had just left and might return | A failing node is not awaited | Not measured alone |
| On three nodes, the two that may lead were past the bound of 1.25 times a third, so the verdict itself paused the job | A failing node leaves the mean | Paused for good, to success |
| A node out of file descriptors paused a small job for good. Its own retries looked like the store's, which excused it | A disk that refuses a file is reported as the limit | Never, to 19 s |
| A write through a leader with 1 s syncs takes over 4 s, so clients timed out for 15 s until the verdict had moved the lead | Leaders leave a late disk at a quarter of the debt, and any slow sync brings the next test write forward | About 15 s to 7 s in that seed |
| A slow leader made every step of a change of members before it handed over: 30 s, with syncs of 0.4 s | It hands over first | Not measured alone |
| After faults that hit everyone, half of the nodes stayed in debt for up to 50 s, so none could be failing. One with 2 s syncs went unnamed for a minute | Shared debts are dropped, and a late disk is never excused | Not measured alone |
| One apply can need dozens of syncs, during which the leader cannot even hand over | On a slow disk, an apply that waits for 4 s stalls the host, and the others elect | Not measured alone |

## Wrong guesses

- That a passing reproduction meant the kind was fixed. The one for slow syncs passed in 5 s, and the same fault took 75 s in the next run.
- That any lasting trouble is the node's own if the other two replicas have loaded. When the store refused all twelve nodes, those that were behind were blamed.
- That a slow leader's handovers ran out of time. A trace showed that they took 0.1 to 1.4 s once they had begun; they began late.
- Judging a disk by the time of its test write alone was rejected without a run: a node that is being filled would look slow beside idle ones. Time that other writes explain is left out.

## A job that ended too soon

With the lead taken from it after 15 s, a node that was cut off from all the others held nothing up, and the job succeeded with replicas there, 3 s before the
network's own test expelled the node. A failing node's replica now counts as healthy only once it reports its leader's term.

## When half or all of the nodes are slow

With 1 s syncs on two of four nodes, a merge was called off every 19 s for ever, and nobody was named. The upper median made the slow half the norm, and a merge's limit was always 3 s.
These are single runs of a tiny restore on a busy machine, with syncs delayed by `strace`.

| Slow nodes, and each sync | Before | Now |
|---|---|---|
| 2 of 4, 1 s | Six merges called off in 131 s, when the run was last looked at | 68 s |
| 3 of 6, 1 s | Not run | 76 s |
| 4 of 4, 1 s | Not followed to its end | 92 s |
| 4 of 4, 2 s | Not run | 346 s |
| 3 of 3, 3 s | Not run | 197 s |
| 2 of 4, 4 s | Not run | 472 s |

| Change | Gain by itself |
|---|---|
| A merge that runs out of time doubles the limit of the next ones. The limit is in the order, as the nodes have a timer of their own | The job ends. The first two rows had only this and the next two changes |
| The lower median | The slow half is named after about 15 s, and leads nothing |
| Slow nodes are named by a fixed measure too, which steers nothing | All are named after about 15 s when all are alike |
| An order may take 32 of the median node's test writes. Before, whichever slow node had work was failing beside the idle ones, and leaders moved to and fro | 4 of 4: 147 s to 92 s at 1 s, and from not ended in 480 s to 346 s at 2 s |

A failing node's shards no longer stop merging when no other node can take them, which had paused a job on three nodes.

Rejected without a run: a limit for each shard, since each merge of a chain would learn it again; and a limit worked out from the sync time, which would save the first futile tries but miss any other cause.
