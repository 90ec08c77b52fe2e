# How the coordinator drives nodes

## Problem

Loads, seals, moves, drops, splits and merges all need the coordinator to get something done on nodes, while either side may
crash, pause or be replaced. Most of the bookkeeping bugs in other systems' trackers are of one kind: a step was sent, its
answer was lost, and nobody knew whether to repeat it.

## Options

| Option | Verdict |
|---|---|
| A call per step, with a task record, retries and a fencing token, as in BR and PD | Every step needs its own idempotence argument and its own recovery after failover. Not built |
| Nodes poll for their whole list | YugabyteDB's full reports of 5,000 tablets outlasted their timeout and were resent for ever. Not built |
| **Stream each node its shards' catalog records, and let it work towards them** | Chosen |

The record is the order. There is one number, `gen`, the catalog revision of the last change that the shard's Raft group must
carry out, and one answer, `done_gen`. One command, `Settle`, completes a move, a fence, a split or a merge. A stale
coordinator has nothing to send but old committed records, so no separate fencing is needed.

Reports are never stored. If a catalog write has an unknown outcome, the leader drops all that it knows and starts again
from the catalog, exactly as a new leader would. So failover has no code of its own.

The leader's loop takes whatever has changed, decides, and writes one batch. Changes that arrive during a write go into
the next, so there is no batching timer to tune.

## What the simulation found

`test/simulation` runs the real catalog, view, job and balancer against modelled nodes, with crashes, wipes, lost
batches, shuffled commands and replays of any old command. Twelve seeds passed at once. Six hundred did not:

- **A deadlock in repair** (seeds 380, 382, 420, 472 and others). A node may receive 8 snapshots at a time, and the count came
  from the catalog's joiners. When that node restarted, its 8 joiners were broken, still counted, and so blocked their own
  replacement for ever. The count now includes only snapshots that can still arrive.
- **P5's minimum** (seed 254). With two jobs finishing together, a node exempt in one was let off in both.

## What real runs found

- Right after success, `shards` named a leader that was not among the replicas. The listing showed the wanted members while
  a background byte swap was under way, and that swap should not have begun: it chased 4% on a cluster with a few shards per
  node. The listing now shows the members as they stand, bytes are evened only past P5's own factor, and nothing is spread
  for 10 s after a job.
- Success could come during a leader handover that P5 did not need, so a shard was briefly without a leader. A job now
  waits up to 2 s for handovers.
