# Nodes that go away and come back

## The problem

On [129 machines](../scale/many-machines.md), five nodes were cut off or without power for 5 to 10 s. They ended the job with 1 to 11 replicas,
against a mean of 33, though they had been back for 55 s. A job waited 3 s for an absent node however long it had left. In a restore of
hours, one reboot would move all of a node's 2,800 replicas, and start some 1,200 copies of those that it had already loaded.

Nothing gave such a node work again, for two reasons that the simulation showed apart. Its speed stayed at its last measure, which only
new work could change. And work was never taken from nodes that wait for the store.

## How long to wait

| Option | Verdict |
|---|---|
| 3 s, as before | Right at the end of a job, and wasteful before |
| A longer fixed time | Not built. A job of 40 s cannot spare 30 |
| Move only replicas that are not begun, at once | Not built. The moves are free, but the node then needs them all back |
| **A quarter of the work that the other nodes have left for that job** | Chosen. It is the rule of [slow nodes](false-slow-nodes.md): while the helpers are busy anyway, waiting is free |

It is not free for a table that stays hidden meanwhile. So those wait 30 s at most, and tables that are wanted first only the 3 s. The
measure is for each job, so that a small one does not wait as long as the large one beside it.

| Simulation: 12 nodes, four minutes | Before | After |
|---|---|---|
| A node away for 10 s at a fifth: replicas moved | 38 | 0 |
| A node dead at a fifth: steps to the end (371 with no death) | 532 | 532 |

## Giving work back

A node that has been idle for 30 s, with more than that left of the job, counts as being of the median speed. It thus takes one replica, the
last in the queue of the node that will finish last, and is measured afresh. If it is still slow it loses that replica again, and nobody was
waiting for it. A named node that is under the mean may also take from nodes that wait for the store. That gains no time, but it must be refilled
sooner or later, and before loading that is free.

In the simulation, a node that stood still until it had lost its work, and then recovered, used to end with the 8 replicas that it had
kept. Its test now demands twice that.

[A review](../testing/last-review.md) then broke both rules in the simulation. A node that crashed every few seconds began a new wait each time, so half the tables
were ready at step 634 to 713, not 516; its absences now add up until it has stayed for 30 s, and it takes no work
until it has been back for as long as it was away. And a node that was still stalled, but said
that it was waiting, kept its trial replica for ever. A named node now loses its work after 30 slow seconds, whatever it says.

The first version raised the speed for all purposes. Reading it again showed two faults before any run did: the node would have been given
another slow node's whole queue, and two such nodes would have passed one replica back and forth until either was measured.
