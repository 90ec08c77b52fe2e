# Placement

## Problem

A restore ends when its most loaded link does, so a byte skew of 1.05 costs 5% of the time. P5 also bounds the counts of
replicas and leaders, often to the ceiling of the mean. Replicas must lie in different zones and fit their disks, and 1,000
nodes cannot each talk to all the others. The input can be 1.2 million shards.

## What other systems do

| System | Rule |
|---|---|
| TiDB's PD | Each replica goes to the store picked least often, and the lead to the member that has led least. Bytes, existing load and disk play no part, and a failed scatter is a warning |
| CockroachDB | Scatters chunks of spans with a randomised lease; a failure is only logged |
| FoundationDB | Samples teams of servers, and takes the one with the fewest running loads |

All place one shard at a time and repair later. A restore knows every shard beforehand, so it can be exact.

## The design

Counts and sizes are solved apart, so neither can spoil the other.

1. **Cells.** Nodes form cells of up to 33, each with its share of every zone, and a shard stays in one cell. That bounds
   partners at 32. Cells are filled along existing partnerships, so they last from job to job with no stored state. A ring
   with a window of partners was the alternative; exact quotas are much harder on it, and it was not built.
2. **Teams, from counts alone.** Each node gets a quota by filling the emptiest first. Quotas are dealt to shards in rotation,
   sorted by zone, which doubles up a zone only by the amount that its quota exceeds the shard count. Random trades mix the
   teams, and leaders are levelled along chains of hand-overs.
3. **Matching.** Two shards swap whole teams whenever that lowers a weighted sum of squares of each node's bytes, files, tables,
   `--first` bytes and led bytes. Every such swap is legal, so the search has no constraint to check. Weighing tables is what
   spreads the early shards. Each large table's bytes per node count too (steering.md).

## Options measured

Most / mean of bytes, files and led bytes, on the model in internal/plan/backup_test.go, seed 7, three zones.

| Option | 359 shards, 30 nodes | 1,991 shards, 150 nodes | 153,076 shards, 150 nodes |
|---|---|---|---|
| By count (PD's rule, on our even shards) | 1.022, 1.197, 1.048 | 1.025, 1.113, 1.061 | 1.003, 1.008, 1.007 |
| Exact teams, matched at random | 1.039, 1.234, 1.072 | 1.082, 1.354, 1.126 | 1.004, 1.044, 1.008 |
| Swaps, bytes weighted 1 | 1.001, 1.001, 1.007 | 1.002, 1.002, 1.011 | 1.000, 1.000, 1.000 |
| Swaps, bytes weighted 256 | 1.000, 1.003, 1.002 | 1.000, 1.018, 1.002 | 1.000, 1.000, 1.000 |
| Three rounds weighted 1, 16, 256 | 1.001, 1.008, 1.005 | 1.001, 1.019, 1.003 | 1.000, 1.000, 1.000 |
| **Chosen: one round weighted 16** | 1.001, 1.003, 1.002 | 1.001, 1.006, 1.004 | 1.000, 1.000, 1.000 |

`go test ./internal/plan -bench Scatter` repeats the first and last rows. The chosen scatter took 21 ms, 88 ms and 0.9 s, and
2.9 s for 1.27 million shards on 1,000 nodes, on one core of a busy machine. On even shards, counting is already within 2.5% on
bytes: the gain is those 2.5%, the files, and clusters that are not empty.

## Wrong guesses

- **That a heavy weight on bytes would freeze the other measures,** so that it had to rise in rounds. The rounds were no better
  than one weight, and were removed.
- **That every node should aim at equal bytes.** With 1,000 nodes in three zones, one cell has a spare node in one zone. That
  zone's nodes cannot get a full share, so the search pushed large shards into the cell and overloaded the rest of it: 1.032 at
  300 TB. A node's target now follows its quota when that is two or more replicas from the mean: 1.004.
- **That level replica counts would keep leaders level over many jobs.** In sequences of ten jobs of 1 to 20 shards on 3 to 80
  nodes, 10 to 16% of jobs left a node over P5's limit for leaders. Planning each node's leads with its quota barely helped (5 to
  12%). The cause was that mixing often put two planned leaders in one team. Trading them apart brought it to 0 with no zones and
  1% with two to four.

## Limits

- A later job can find every node of a fitting zone at its limit: the 1% above, and about as often for replicas. Only moving an
  older shard fixes that, which is the balancer's job.
- We blamed the same for rare failures with even zones, wrongly. Those had two causes. With exactly two replicas a node, the last
  free places lay one or two to a cell, which was the planner's fault; such a job now ignores cells. And with about one leader a
  node, a node that led nothing could already be full: 20 of 72,000 random sequences. No placement helps there, so the test's
  claim was wrong. Handing over older shards' leads, as the balancer does, was enough in all 72,000.
- Totals beat the job's own evenness. A node that joins empty gets most of the next job, which then runs at that node's pace. And
  counts beat bytes: after a job of small shards on 9 nodes, one of larger shards on 12 left a byte skew of 1.17.
- Shards at the 1 MiB floor leave little to choose from. With 6 GB on 1,000 nodes, bytes end at 1.03 to 1.05, and the shards of
  tiny tables give their nodes up to 11 times the mean of files.
- With zones of 9 nodes and 1, the lone node cannot hold a copy of everything within P5. P5 is kept, some shards lie in one zone,
  and the plan says how many. The alternative gives one mislabelled node a third of all replicas.
