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

## What remains

Near the end of a job, a node that stalls for two seconds cannot be told from one that has become slow, and loses work. Our first
test expected otherwise and was wrong; it now covers stalls early in the job.
