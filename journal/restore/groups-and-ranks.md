# Groups, ranks and a time for each table

## The problem

A service with 2,000 tenants of four tables was restored as its owner would in an outage. Small tables load first, so ten seconds
into a 105 s restore half the tables were ready, but only 50 tenants were whole, and 563 of 7,887 new orders were left half written.
Priority had two levels, so a `job first` behind `--first` for half the tenants took 53 s for 4 s of data.

## Opening a group at one moment

| Option | Why or why not |
|---|---|
| Publish shards as now, and hide a table until its group is whole | A shard would hold both open and hidden tables. Cancel, rebuild and merging all rely on that never being so |
| Let groups share shards freely, and publish every set of shards that groups connect | Correct for any layout, but the sets chain, so one large tenant can hold back hundreds of small ones |
| **A group lies in one shard, or has its shards to itself** | Chosen. It is the rule that tables already follow, so sealing, publishing, damage and retry only had to speak of a unit instead of a table |

The record that publishes a group names its shards, not its tables, so its size does not matter. A table's group is worked out from
its name, and costs no bookkeeping. When a table fails, the rest of its group fail with it, so the job's counts, `table wait` and
`job resume` need no new state. A large group's tiny tables can make a small shard, which the balancer merges before the job succeeds.

## One sort key

`pb.LoadOrder` is the rank, the size class, the first table's id and the shard's id. The planner gives out ids by size, so the order of
groups needs no field. The release sorted by shard id, which sent a rebuilt shard to the back.

A job keeps its list of ranked patterns, and each change works out every loading shard's rank afresh. Raising only the matching shards
would be cheaper, but then a priority could not be taken back. A shard cannot be cut again, so a small table that is named by
`job first` still brings its neighbours along.

## How soon tenants are whole

The `tenants` row allows 1.15 times the mean wait of loading tenants one by one, plus 1 s. Starting takes that second: about 0.4 s to
read the manifest, and 0.6 s until the links are full. The rest is rounding to shards. Half the tenants lie in the first 8% of the bytes,
which was fewer than three shards for each node, and a shard opens only when the last of its three nodes has it.

These runs were on a shared, busy machine, at `--scale 0.2` or `0.3`. The figure is the mean wait over what is allowed.

| Change | Scale | Before | After |
|---|---|---|---|
| Shards that begin at 1.5 MiB and double, two of each size for each node | 0.2 | 1.08, 1.10, 1.11 | 1.00 |
| The new scheduler, and placement that evens out stretches of the load order | 0.2 | 1.00 | 0.98 |
| Beginning at 1 MiB, with four of each size | 0.3 | 1.01, 1.00 | 0.99, 0.96 |

The price is more shards: 218 at scale 0.3, against 162 with the first change. It grows with the nodes and only with the logarithm of the shard size, so
by arithmetic it is some 5,000 more on the 140,000 of a 36 TB restore. Jobs without groups keep their shards as they were; we did not
measure whether they would gain.

At full scale the row needs more than eight cores. Nine runs on eight-core machines were about 80% busy and took 1.05 to 1.46 times the
floor, with or without groups, so they compare nothing. These are three runs each on 32 cores, where the best mean wait is 4.94 s
and 6.68 s is allowed. The first two rows ran side by side, on a machine 77 to 86% busy against 51 to 57% for the last, which overstates the gain.

| Full scale | Time over the floor | Mean wait for a tenant, in seconds | Shards |
|---|---|---|---|
| Without `--group-by` | 1.19, 1.06, 1.06 | 21.4, 15.6, 15.5 | 371 |
| Groups, in shards of the usual size | 1.07, 1.05, 1.05 | 9.8, 9.4, 9.5 | 392 |
| Groups, in growing shards | 1.04, 1.04, 1.03 | **7.02, 7.04**, 6.68 | 705 |

So the goal for the wait is missed by 5% in two runs of three. The run that met it read the manifest in 0.38 s, and the others in
0.71 and 0.58 s, which is about the whole difference.

## A time for each table

Bytes ahead in the order, over the job's rate, is the obvious estimate. It treats the cluster as one link, and so promises the first
shard within a hundredth of a second when its nodes need a second. Instead, each node's queue is added up in load order, a unit takes
its most loaded node's sum, and that is scaled so that the mean node ends at the job's own time left. A forecast is made only when a
client asks, and is kept for 30 times as long as it took.

| Step | Worst error, over 20% or 2 s | Times within that |
|---|---|---|
| As above, with the release's placement | 2.2 | 98% |
| With evened placement, and 0.5 s added for sealing and publishing | 1.1 to 1.9 | 99% |
| No shard passes a part of an earlier group | 0.88, 0.89 | All |

Those runs were at a fifth or three tenths of the scale. At full scale the worst errors were 0.97, 0.89 and **1.08**, with all, all and 99.9% of
the times within the limit. On a machine short of CPU, only 76 to 86% were.

We first took the remaining error for a poor estimate. It was the loader: among its last nine shards a node takes those that it leads
first, to leave no read-back for the end. That let the largest tenant pass the second largest, which opened up to 4 s late. Jobs without
groups keep that order, so their last tables' times can be out by as much. No time is given for a job's first two seconds or so,
until it has a rate.
