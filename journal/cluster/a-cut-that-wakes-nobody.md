# A cut that wakes no idle shard

This replaces the protocol of [the first cut](backup-cut.md). [Performance](../testing/every-row.md#recovery-points) has the latest figures.

**The problem.** The first cut committed a mark in every shard, and each shard had to keep its leader from the plan to that mark. With 140,000 shards on 150 nodes and 32 cores,
no try succeeded in 9 minutes. At 14,000 shards, the hold and marks took 1.01 s. And each new leading coordinator began with such a cut.

## Options

| Option | Outcome |
|---|---|
| Mark the busy shards first | [Tried](../restore/busy-shards-first.patch), with no gain |
| Copy a few thousand shards at a time into a manifest that is no point, and let one cut of the changed shards make it one | Not built. It still wakes every shard, copies busy ones twice, and does nothing for `backup --to`, which cannot store changes |
| Stop applying on all nodes, and take each shard's highest applied index | Not built. It needs no leader, but every member must answer, a restart lowers the index, and a follower that lags cannot pin |
| Let the nodes' lists of written spans vouch for early pins | Not built. With a zone away, every shard would need a mark |
| Wait for a shard's mark to commit before its next write | Not built. Queueing the mark first gives the same order and adds no wait |
| **Pin early, hold each node once, and let leaders check afterwards** | Chosen |

A cut needs all writes that were committed by its moment, and none that *began* later. A write under way may fall on either side, so the hold need not wait for it. [Reads of its keys must](../bugs/backup-holds-a-state-that-never-was.md).
It is one gate for each node, shut for one round trip, or two if a standing backup finds another written shard. The first write to each shard after the release queues a mark ahead of itself.

A leader's confirmation, as for any read, shows that a shard has not changed since its pin. It wakes nothing, and any leader can give it at any later time. So nodes check 32 shards at a time, and
an idle shard may have no leader at the moment. A shard that is written between the hold and its mark must keep its leader, since a node that takes no part would admit writes with no mark.
Replicas that pinned at different indexes get a mark too, so that all three can copy the shard. `node/upload/steps.go` states the rule.

The cost: `backup --tables` now holds the writes to other tables for that round trip. And safety now rests on the gate, so a node whose hold ran out vouches for no write.

The model (`internal/replication/model/pinned_cut.pml`) has one shard on two nodes, three terms, holds that run out, refused marks and nodes that drop out. It holds with three log entries (40 million states),
and catches seven planted bugs. Three nodes were not tried. Splits and merges are not in it; the code fails the try for either.
In the code, the rising-numbers test failed with the hold removed, and with the mark before a write removed. It passed for 92 points of a standing backup while 30 nodes and coordinators were killed around its cuts.

## A new leading coordinator

| Option | Outcome |
|---|---|
| Store a revision in every shard's and table's record | Not built. It would survive restarts, but each new leader would walk all records, and dropped tables leave none |
| **Every coordinator derives the baseline from the job's commands** | Chosen. The layout is taken when the attempt's first command is applied, and the nodes' positions travel in the second. A coordinator that has loaded a checkpoint since reads every shard once |

## Wrong guesses

- **The point after a failover read 3,743 of 14,000 shards, with 140 written.** I suspected nodes that had not reconnected, but a change of the planned leader also counted as a change of the record. Without that, the next run read 140.
  That is one run each, and the first did not log its cause.
- **I expected the scheduler of pieces to limit a full point at 140,000 shards.** By itself it takes 8 CPU-seconds for them.
- **The first run at full size took 573 s for its full point,** of which the cut was 4.2 s. The likely cause is the lab's store, which walked all objects for each page of a listing.
  A walk of 140,000 takes 2.8 s, so 140 pages would take 390 s. A page now takes 0.15 s. The next run's full point took 100 s.
