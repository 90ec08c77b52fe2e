# The leader at a million shards

## The problem

[The leader's work follows what changed](work-follows-change.md), but at 1.1 million shards each change was still dear. A new leader held its lock
for 4.2 s, its live heap was 2.8 kB a shard, and some commands went through a whole job in one hold. In a profile of `BenchmarkLeaderAlone`, over a third of the
time was in hash maps, nearly all of it cache misses on the way to a replica's report.

## What each change gains

These are CPU seconds of `BenchmarkLeaderAlone` with 1,000 nodes and 1.1 million shards. Each column is one run on a busy machine.

| | Before | Pages, shared reports and a standby | And counting one replica for each report |
|---|---|---|---|
| A restore | 194 | 101 | 108 |
| A zone leaves | 35 | 22 | 23 |
| A new leader hears from every node | 25 | 17 | 20 |
| The longest hold as a leader starts | 4,178 ms | 21 ms | 26 ms |
| The longest other hold | 104 ms | 52 ms | 57 ms |
| Live bytes a shard | 2,813 | 1,426 | 1,422 |

The three changes of the middle column were not timed apart. The standby accounts for the start, and shared reports for nearly all of the memory, by reading.
The last column shows no gain. The machine was several times busier then, and this benchmark sends few reports for each replica.

| Change | Where | Other options |
|---|---|---|
| All that is known of a shard lies together, in pages of 64 ids. The queues are bitmaps of those pages | `health/table.go` | One array would not survive the leaps of ids after a recovery |
| Reports that differ only in their ids share one copy, found by their encoding | `health/reports.go` | A compact struct would need a change for each new field |
| Followers keep the part of the view that follows from the catalog | `health/standby.go` | Serving from a half-built view could end a job too soon. Building it without the lock leaves the 4 s. The price is the same work and some memory on each follower |
| `job first` plans on a snapshot and commits 2,048 shards at a time. `job cancel` removes 4,096 records at a time | `restore/ranks.go`, `catalog/cancel.go` | |
| `job resume` reads an index of the failed and deferred tables, and `recover --shard` the set of lost shards | `catalog/jobs.go`, `health/standing.go` | |
| `status` and listings do not wait for nodes that the last leader missed too | `View.Accounted` | An answer at once, marked as incomplete, would say that nothing is wrong |

## On real processes

`many-shards/1m` ran once on a quiet 32-core machine, with the middle column's changes. It was stopped after 8 minutes, with 78% loaded and only 97,000 of a million tables open.
The leader peaked at 7.2 GB, followers at 4.2 GB and a node at 789 MB. Writing the plan took about 40 s. Early on, the lead passed to another coordinator, which cost 10 s and is not explained.

| Of each 20 s, the leader spent | Seconds |
|---|---|
| Taking reports, under the lock | 10 to 12, of which 6 to 8 in `View.count` |
| Applying entries, under the lock | 2 to 3 |
| Sending file entries to nodes | 3 to 7 |
| Collecting garbage | Up to 5 |

We had expected decisions to be the limit, as they are in the benchmark. They hardly ran. Each report took all three replicas of its shard out of their nodes' queues and
put them back. And the lock is given in turn, so by reading, the loop waited behind a hundred nodes for each 2,048 shards. Three changes followed:

- A report or a new record changes only the queue entries that differ.
- One report at a time waits for the lock.
- A heap of over 2 GB grows by half between collections, and does not double.

The nodes used 23 cores throughout that run. In [a later one](../testing/against-the-third-release.md#a-million-shards), the job succeeded in about 370 s.

`many-shards/uneven` ran once on that machine with all the changes. The restore and its checks took 226 s, and the quiet minute passed. After 45 s without a zone, the lab's one process
for all links ran out of its 20,000 descriptors, and its errors crowded out the figures and profiles. At a tenth of the size, on a machine with ten times more work than cores, the row verified:

| Stage | Look-ups at p99, ms | Slowest `status`, ms |
|---|---|---|
| Quiet | 62 | 132 |
| A zone away, and back | 131, 258 | 235, 472 |
| A new leader, which answered after 1.8 s | 158 | 1,037 |
| Everything restarted, and all served after 22.6 s | 131 | 224 |

## What is still missed

| Goal | Now | Why |
|---|---|---|
| `status` in 200 ms after a change of leader | 1.0 s, and 4 s if a node died with the leader or all coordinators restarted | It waits for the live nodes, which try every half second |
| All serve 15 s after a restart | 22.6 s in that run | Not profiled |
| No hold over 100 ms | Not met for some rare work | One entry still holds all of a resume of very many failed tables, the cancel of a failed job, or the publishing of one huge table. Nodes that a new leader never hears from have their shards marked in one hold |
| A quick plan | Not timed apart since the changes | Its entries are still written one after another. Before them, more of that time went to the nodes' first reports than to the entries |

The catalog's checkpoints and the keepers' copies were not measured apart at this size.
