# Nodes that only looked slow

## The problem

A node was slow if its rate over the last 1.4 s was under half the median, and it then lost at once all the work that this rate
could not finish. That passed on a dozen nodes. With more nodes and longer queues, some node always has a bad second, and one
bad second is extrapolated over minutes.

| Run, with no slow node | Result |
|---|---|
| `many-shards --scale 0.2`, on an overloaded machine | 79,961 moves for 84,000 replicas. Loading took 44 s and settling 91 s more, a status call waited 9 s, and P5 failed |
| `tallowmere --scale 0.2`, likewise | 8,467 moves for 1,299 replicas in 80 s. Progress fell from 7% to 5%, and no table was ready |
| `many-tables/64000` on an idle machine, three runs | 0, 27 and 11 moves, leaving byte skews of 1.02, 1.24 and 1.17 |

The first two ran before downloads were paced and shared, which made rates noisier than they are now. A false verdict costs more
than the lost download: it loosens P5 from 1.05 to 1.25 for the whole job.

## Options

| Option | Verdict |
|---|---|
| A longer fixed window | Not built. One long enough for a four-hour job is longer than the end of a 40 s one, where a slow node must be found in seconds |
| Steal work only when a node is about to run dry, so that nothing is predicted | Not built. It is best for the total time, but a slow node would hold up its share of the small tables until the end |
| **Evidence in proportion to the time left** | Chosen |

Early in a job nothing is lost by waiting, since the nodes that would help have work of their own. So a node must have been slow
for a quarter of the median time left, between 1.4 and 30 s. A replica that is fetched whole moves only after 10 s, because a node
that is attaching downloads nothing and so "ran at 0%".

With that, and the paced downloads that arrived at the same time, the first two runs moved nothing: 20 s instead of 137, and
1.06 x the floor. We did not separate the two causes.

That was not enough for short jobs: `many-tables/64000` still moved 72 replicas in a 10 s run on the overloaded machine. A node's
first verdict now also needs 3 s of evidence and 3 s of lateness. A node that is already named keeps the quick rule. Two runs on the
idle machine then moved none, and full `tallowmere` moved 1 and 5 of about 6,500.

## Busy nodes and unfair stores

That still broke P5 with no fault. On [135 one-core machines](../scale/many-machines.md), a node downloads until four shards have piled
up, and then only reads back, "at 0% of its peers". And with `--source store`, a full store gives each node a share that follows
its requests in flight. One mechanism had been doing two jobs: finding faults, and evening out machines that merely differ. Making
it stricter had already been tried there, and was slower.

| Change | Why |
|---|---|
| A loaded replica counts as progress, and a fetched one as half left | The coordinator sees both in the reports that it already gets. Weighing read-backs alone was not built: it adds noise where links are the limit |
| Slow is under 0.4 of the median, not 0.5, and 0.3 while a read-back is under way | Healthy machines differ by two. With 0.4 throughout, 2 of 30 simulated runs still named a node |
| The evidence must also outlast two shards, and four times the node's pile | Work comes in lumps. A slow link has no pile, so it is found as fast as before |
| A node that is about to run dry takes an unstarted replica from the one that will finish last | This is the stealing rejected above, now beside the verdict. It names nobody, and keeps counts, bytes and zones within the bounds for no faults |
| With `--source store`, work moves only within those bounds, until the store sends under 0.6 of its mean | The first three left `store-bound --policy direct` at 116 moves and 1.16. Speed per request was considered and not built: a slow link with few streams looks the same |

The simulation has 18 nodes that differ by up to two and read back in piles of four, with three seeds. The rest are `lab bench`
on a machine at a load of 60 to 230.

| Run | Before | After |
|---|---|---|
| Simulation: nodes named; moves | All 18; 683 to 1,546 | None, in 102 seeds; 12 to 15 |
| Simulation: replica skew; steps | 1.24; 497 to 553 | 1.03; 495 to 541 |
| `store-bound --policy direct`, scale 0.4 or 0.5: replica skew; moves | 1.25; 106 (one run) | 1.02 to 1.05; 18 to 47 (four runs). The time is the same |
| `even`, over the floor | | 1.03 to 1.05, with no move (four runs) |
| `slow-node` | 1.03 (one run) | 1.03 to 1.05 (six runs); 1.08 with `--policy direct` |
| `dead-node` | 1.05 to 1.07 (three runs) | 1.04 to 1.05 (three runs), and 1.10 once with the machine 95% busy |

Twelve nodes pinned to eight cores, so that some had half a core, restored 8.6 GB in 32 MB files while other programs used the same
cores. The old rule broke P5 in its one run, for leaders. The new one broke it in one run before the share of 0.3 (72 moves, a replica
skew of 1.22), and kept it in the one run after (3 moves). We did not establish whether the node named there was really under 0.4 of
the others. With one core for each node, the old rule moved nothing in a 7 s run, so this machine reproduces the problem poorly.

Wrong guesses on the way:

- That a node's speed over 30 s would do for choosing helpers. One that slowed down late, and lost its work, looked fast and idle
  and got work back. A named node now counts at its latest rate.
- That the store has slack as soon as the working nodes' rates add up to less. At the moment when the greedy nodes finish, the starved
  ones have not yet sped up. Finished nodes now count for 3 s more.

## Waiting taken for slowness

One `request-bound` run in six (seed 52829106, beside three other benchmarks) moved 17 replicas with no fault, and ended one replica and
one leader past 1.05. It had kept no logs, and the benchmark did not print whom a job names. It does now.

Three more runs of that seed passed. But a build that logged every crawling node showed many healthy followers at a few bytes a second,
for seconds on end, while their leaders were held up by the store. Only their flag `waiting` kept them from being named. The flag
describes the last half second, and the evidence the last three or more. So in the moment that a leader began to send and the flag fell, all the
waiting counted as slowness. The simulation repeats that, and names the node.

| Option | Verdict |
|---|---|
| Let the benchmark accept 1.25 when a job names a node | No: it would pass every false verdict |
| Name nobody while the store throttles | Not built. A slow node behind such a store would never be found |
| Start the evidence again whenever the flag is up | Not built. A really slow node raises it now and then, in its trials of sharing |
| Keep 1.05 even after a verdict | Not built. With 30 nodes that lead 14 shards each, the slow one would have to lead most of what it keeps |
| **Take the time spent waiting out of the evidence, and judge only if half is left** | Chosen |

Six more runs of the seed, on a machine 55 to 86% busy, logged both rules side by side. In two of them the old rule would have named
one to four nodes, each of which had waited for 87% of the time. The new rule named none. That shows the cause at work in this
scenario; it cannot prove that it was the cause of the first failure. Our guess had been that the node lost its share of the
store, or that counting bytes on arrival was to blame. Neither was needed.

The flag also erred the other way, twice, which reading found:

- A node counted as waiting if it said so of *any* job, and a paused or finished job kept its last word. One such job hid every slow node.
  Now a node waits only if it does in every job that it has work for.
- A node that had asked for all its bytes counted as waiting, however slowly they came. Its last shard was never weighed again.

The first cure for that went too far: any node with a request in flight, or with nothing to fetch, counted as its own limit. In `many-shards` nodes mostly wait for
the coordinator's lists. Three runs moved 877 to 5,700 replicas and named up to nine nodes, and one broke P5. Our checks of the change had
all been on 30 nodes. It now applies only to a node's last nine shards, and that row moves nothing again.

One later run of three still failed P5 there. The fault was older than that cure: earlier code (546b725) also failed it on the
same machine, with 1,323 moves. A node that had fetched all it knew of, and was waiting for the coordinator to list more, did not say that it was
waiting. It does since 1435db0, and the next three runs moved nothing.

## The seconds after a store stops throttling

All three full runs of `tallowmere` at da395f8 named healthy nodes, one, one and four of them, and the last broke P5 by one leader (seed 413508039). We had
checked the changes above on `request-bound` and `many-shards`, but not on this row. Six runs at scale 0.27 logged each verdict, and two had one. Both came in the
job's last six seconds, 7 s after the store last throttled. The node had about 1.4 MB left, had not waited, and loaded at 0.29 or 0.35 of the median.

Its 340 to 370 kB/s is about 65 files a second, which had been one node's share of the store. So it seems to have been reading alone at the pace that it had learned while
throttled, where the median counts three times as many bytes, since replicas share downloads. We did not trace why it had not yet sped up.

| Option | Verdict |
|---|---|
| Make a node speed up sooner | Not built. It might also save 5 s of the 125, but pacing would have to be measured again on every row |
| Name nobody behind a throttling store | No, as before: S3 often throttles, and a slow link would then set the time |
| **Ask for 15 s of slowness and of delay, not 3, if the store has throttled in the last 30 s** | Chosen. A really slow node there costs up to 12 s more |

Afterwards no node was named in 18 runs at scale 0.27, the six earlier seeds among them, or in three at full scale, one with the seed that had failed.

## What remains

A node under 0.4 of the median counts as a fault whatever the cause, a neighbour that takes its core included. One between 0.4 and 1
sheds only what 1.05 allows, which is one replica for each other node at a mean of 32.

Near the end of a job, a node that stalls for two seconds cannot be told from one that has become slow, and loses work. Our first
test expected otherwise and was wrong; it now covers stalls early in the job.
