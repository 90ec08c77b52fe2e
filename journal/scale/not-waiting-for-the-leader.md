# Not waiting for the leader

## The problem

On 1,008 real nodes, a million tables in 1.1 million tiny shards took 412 s: 9 to plan, 53 to write the plan while the nodes idled, and 349 to load.
The nodes downloaded nearly everything in 43 s. The job showed no progress for that time, had 12 tables open when 99.3% of the shards were sealed,
moved 103,000 replicas that were loaded or about to be, and blamed links and healthy nodes throughout.

## The limit

The nodes need about 1 ms of CPU for a replica, or 55 s on those machines. The leader needs three log commands and three records sent to three nodes
for a shard, and hears about 15 reports. All that changes the view is under one lock, so that lock's time for a shard is the limit: 150 s allows about 120 µs.
It was about 340 µs. Five records built, 15 reports and three looks at the shard would take about 25 µs at a microsecond each, if all were in the cache; that was not measured.

## Where the time went

These are the real leader's profiles, in CPU seconds over the whole job.

| Work | Before | After changes 1 to 5 | After all seven, on slower machines |
|---|---|---|---|
| Deciding, under the lock | About 200 | 50 | 50, of which 3 repair |
| Taking reports, under the lock | About 85 | 31 | 38 |
| Applying commands, under the lock | About 65 | 55 | 59 |
| Evening out leaders at the end | None | 9 | 21 |
| Encoding, decoding and listing, which did not change | | 84 | 97 |
| The job | 412 s | 230 s | 286 s |

Each column is one run. In the last, the hosts took up to a quarter of the nodes' CPU, and one machine of 48 nodes kept stalling, so that 10,388 replicas were repaired.
By the unchanged work its leader was about a sixth slower. Allowing for that, changes 6 and 7 saved about 7% of the lock's time, which one run cannot show for certain.

Three causes did not show in `BenchmarkLeaderAlone`, which has no lock and no streams.

- **Listing files starved the lock's writers.** Two thousand calls held it for reading while they queued for another mutex. For 45 s the leader took reports for a fifteenth of the time.
- **Reports then waited in their streams.** A session offered one message at a time, and each decision came after one message from each node. So the leader replayed the backlog
  in its order, with a look at a shard for nearly every report, and on news that was minutes old.
- **The oldest change went first.** No shard was published until the queue had been through all the others.

`BenchmarkLeaderOfModelNodes` has the real loop, lock, sessions and outboxes, with model nodes and a log that only takes time. It showed the late tables, the wrong blame and the moves at once.

## What each change gains

The model's figures are single runs with 1,008 nodes on a busy machine, where the same work varied by a quarter.

| Change | Gain |
|---|---|
| 1. Keys beside the pointers in the catalog's trees, paged arrays for ids, a hand-written clone, reports shared before the lock, and a short loop that fetches a report's memory first | Taking reports for 400,000 shards fell from 15 to 7 s, and collecting orders from 5.4 to 2.5. Applying and deciding gained nothing that showed |
| 2. Reports queue at the lock, and a decision follows all of them | Not timed apart from the next. Together the model's job went from 56 to 37 s |
| 3. Each batch of the plan carries its tables, loads at once, and may be published | The real nodes were busy from the first seconds on |
| 4. Sealed shards go before loading ones | Tables open about a second after their seal. It cost the model up to 30%, since reports no longer gathered |
| 5. Listing takes no other mutex while it holds the lock | Not timed apart |
| 6. A shard that awaits more reports goes last | 3.4 looks at a shard, not 6.7, in `TestALeaderThatIsBehindOpensTablesEarlyAndSaysSo` |
| 7. Changes to a node's queue are made 64 at a time, and four times as many reports share a turn at the lock | With 6, the model's job of 700,000 shards took 108 s, not 122, side by side |

Tried and dropped: huge pages for the heap, by `madvise` from outside the runtime. About a quarter of the heap got them, and the job gained 3%, which is within the noise.
Also dropped: having the search that evens out leaders look at more shards only after it has failed. The third run had that, and its search took longer than the second's.

### What overlapping the plan needs

A batch of shards is checked against the end of the last one written, and a table is judged by the sum of all its shards. So until the job is planned no shard is deleted, which
holds back damaged and deferred tables and all of a job that only verifies, and a unit is published only once a shard beyond it exists. Jobs that replace tables, and standbys, load
and seal early but publish when planned. The log's new freedoms wait for cluster version 6; before it, shards load and seal once all the tables are written.

The price is that a plan shares the leader with its own steps, so it takes longer: 94 s, not 53. Backups, drains and other restores wait for it, and `job first` is refused meanwhile.

## Blame

| Rule | Why |
|---|---|
| Nothing moves until the plan is written, nor while the leader has been behind for a second or most nodes wait for their file entries | Nodes then only seem to differ, and each move is more work for the leader. The real run moved nothing |
| A node within 2 s of work, or one shard, of the median node has the median speed | Equal nodes begin a second or two apart. With replicas of 6 s that looked like half the speed, and `thousand --scale 0.1` moved 18%, half of it in the first 10 s |
| No move for speed takes a node past 96 partners | The few nodes that seemed idle had become partners of 660 others, with over 1,000 connections each |

Wrong guess: widening the margin between two nodes' speeds by their time of measurement. A node that has yet to report anything has a speed of zero, which no margin covers.

While the leader is behind, the time left is at least its own remaining steps over their recent rate, and the job says that the coordinator is the limit.

## What stands in the way

The lock's remaining time is flat: no function has a tenth of it, and most is cache misses on a thousand nodes' maps and queues. The loop does not decide while its last write is under way, which idles the lock for about a tenth of the time.
Classifying shards on several cores, and dropping the first, empty report of each replica, were not tried. The goal of 150 s needs about a third less than the second run's 135 µs, with the idle time gone too.

In both later runs one machine's nodes were slow near the end and lost their leads. Evening those out then read nearly every shard, for 19 and 39 s of settling. The likely cause, by reading, is that
`spreadLeaders` searches from every node that leads more than the emptiest, and gives one up only after all the shards that it can reach. Searching from the emptiest nodes should cost only their shards.

A node whose cores are taken by other processes still reports its link as the limit.

A cluster that is starved of CPU still feeds its own overload. With 100 nodes on a core and a half, nodes lose their sessions when the first pass ends and every group starts, their work is moved, and the job does not end.

[Later work](starved-cores.md) took up these last three.
