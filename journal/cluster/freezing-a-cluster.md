# Freezing a cluster by the node

## The problem

A planned move must lose no acknowledged write, so the old cluster must stop acknowledging them before its last backup. That is part of the outage.

## Options

| Option | Why not |
|---|---|
| A fence in every shard | 0.3 ms of the coordinators' time for each, or 44 s for 148,000, and it wakes every sleeping group |
| Every node stores a flag, and the command waits for all | One dead node stops the move. Nothing shows that a silent node is dead |
| Followers refuse to store writes | A follower that lags could not catch up, and the backup needs it |
| A lease on the right to write | Rests on clocks, and stops writes whenever the catalog is down |
| **A count that travels with every frame between nodes** | Chosen |

The count is odd while the cluster is frozen. A leader tests it before it proposes a write, and again after the commit. A commit needs another member's answer,
and that answer brings the count. So the freeze holds once no shard has two members that have not stored it, which takes a look only at the absent nodes' shards.

## What it costs

Two atomic loads for each write. A write that is under way at that moment gets "outcome unknown", though it has committed. Letting those finish first
would need a second round among the nodes, and their clients must handle that answer anyway.

A shard that is being rebuilt from one replica has no other voter, so the command waits for that node.
