# The leader's work follows what changed

## The problem

After a restore of 36 TB onto 150 machines, the leading coordinator froze for 6 s in every 11. `many-shards`, which took the first
release 35 to 44 s, was a quarter done after 500 s. Profiles named four functions, and all were of one kind: each reader worked out
again, under the leader's one lock, how every shard stood.

## Options

| Option | Verdict |
|---|---|
| Mend the four functions | Done first. With a zone away, `status` still judged every shard, and the counted test below did not end in 100 s |
| Skip the census unless something has changed | Not built. One split would still cost a pass over all shards |
| Classify a shard as each report arrives | Not built. Readers would be exact, but each shard would be judged three times, and a node's death would be one long hold |
| Let nodes sum up for their shards | Not built. One leader proved enough for 1.1 million |
| **Queue a shard when it changes, classify it in pieces, and keep sets and sums** | Chosen: `health/index.go` |

The price is that `status` lags by the queue when thousands of shards have just changed. A job's success drains the queue first.
The census takes its counts from the sums, and looks at shards only while it seeks one to move. Repair sweeps a bounded number in
each tick. Forecasts are made on a snapshot without the lock, and a backup's cut is placed in pieces.

## What each change gains

These are CPU times of the leader alone, with 1,000 nodes and 1.1 million shards, from one run on a busy machine. "After" is
`BenchmarkLeaderAlone`. "Before" is from an earlier study of the third release with a like harness, so the two did not alternate.

| Change | Longest hold before | After |
|---|---|---|
| A set for each condition: `status` with a zone away | 20 s | 3 ms at most |
| Sums for each node: an idle cluster | 3.1 s for each census, in pieces | No shard is read; 0.3 s a minute, with 120 calls of `status` |
| Repair's early exit and sweep, and ranking zones before room | 12 s a tick, ten nodes lost | 22 ms, two nodes lost |
| Skipping pairs of nodes between which no move can gain: a restore | 1,469 ms, with all else in place | 102 ms |
| A new leader's start, without a second pass for each node | 8.9 s | 4.3 s |

All other holds are under 100 ms. Unreported units and lost shards, which made `many-shards` quadratic, were not timed apart from
the rest. Nor were the forecast and the cut. `TestTheLeadersWorkFollowsWhatChanged` counts reads of shard records at two sizes: a
restore takes 35 for each of 8,000 shards, and 37 for each of 32,000.

Wrong guesses:

- The stall looked like too many tries. But each try was a move into another zone, which with three zones only a doubled-up shard can make.
  By reading, those tries also used up the limit before any move within a zone was tried.
- Bounding `shift` was not enough. The new test found `spreadBytes` going through every shard while a zone was away.
- We expected the census to be the last long hold. It was stealing: nodes times nodes times 64 tasks.

## What is still missed

[What a replica costs to start](cheap-replicas.md) later took up the first two rows.

| Goal | Now | Why |
|---|---|---|
| `many-shards` in 30 s | 68 s; two more runs were stopped at 70 s, with 98% and 75% of shards sealed | The processes use 22 cores, the coordinator 2.3 of them. A replica costs 2.2 ms at a tenth of the size, with no hot spot: loading 21%, Raft 16%, scheduling 10%, garbage collection 7%, syncs 6%, growing stacks 5%. No redesign was tried; the next would load and start tiny shards in batches. Writing the plan takes 5 to 6 s, in about 70 entries one after another |
| An idle node under 1% or 2% of a core | 6.7% there; 8.5% with 33,000 replicas | In the second case the scrubber is over half of the profile. On 60 nodes, a node used 0.5% until the time of the scrubber's second pass, and then 4.2% |

[The next entry](a-million-shards.md) has the other rows of many shards, and a new leader's start.

These still go through all of a job's shards, or all doubled-up ones: a settling job that waits for a split or cannot meet its bounds, and
a census where unequal zones force many shards to double up, both in pieces.
