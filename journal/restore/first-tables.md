# Tables that are wanted first

The goal is 1.5 times the floor of those tables alone. steering.md left two misses: a table with a floor of 2.9 s took about
twice that, and so did a large one behind a full store.

All runs had 30 nodes, new seeds and data in `/dev/shm`, on 32 shared cores at a load average of 100 to 450. A build that logs
each first shard's steps stopped once the table was ready, so those runs were not read back. The store-bound rows are
`store-bound` with the steering of `first/*`, and are not scenarios of the lab.

## Where the time went

Two runs of `first/second`, which took 5.70 and 5.66 s against a floor of 2.93:

| Step | Seconds |
|---|---|
| Submit, manifest, plan, orders, listing | 0.5 to 0.8 |
| The busiest node's three shards, 18.3 MB where the mean was 14.6 | 0.7 over the floor |
| Other tables' bytes on the same link: the median node took in 6.5 to 7.5 MB of them before it had its 12.3 | 1.3 to 1.5 |
| Attaching and reading back | under 0.1 |
| Seal, election and publication | 0.05 |

We had suspected the read-back and the election. They were nothing.

## What was tried

Each row adds to the one above. Cells are the time over the table's floor, for every run made.

| | Second largest | The same, store-bound | Largest, store-bound |
|---|---|---|---|
| Before | 1.93, 1.94, 2.16 | 4.06 | 2.02 |
| Cut into three shards for each node | 1.54, 1.76 | | |
| Trials of sharing, and sharing, keep to a node's first shards | 1.56, 1.70 | 1.66, 1.77 | 1.87 |
| So do direct downloads; the coordinator holds nodes that share | 1.24, 1.30, 1.34, 1.38, 1.44 | 1.47, 1.52, 1.55 | 1.32, 1.46 |
| A node's own first shards go first while it measures the store | 1.20, 1.20, 1.28 | 1.30, 1.31, 1.47, **1.53** | |

With the fourth row, `first/largest` took 1.18 and `first/later` 1.16, and `job first` behind a full store 1.36. The last row's
gain on `first/second` is mostly quicker planning on a calmer machine. Planning is now the largest part of what is over the
floor: 0.3 to 0.7 s, in which the store is asked for the root, then the tables, then the files.

**Smaller shards.** One shard for each node would give every node exactly three replicas only if the matching found an exact
cover, so we did not try it. With nine, the busiest node had 3 to 7% more than the mean. The price is up to three more shards for
each node, of 1.5 MiB or more, so P4 is safe. `job first` cannot cut again, and a small table named that way still rounds up.

**Order is not enough on one link.** A node sent later requests as soon as all first bytes had been asked for. Those shared the
link with the last first requests, and the slowest node then ended 0.6 to 0.9 s after the median. With the link left partly idle
instead, it ended 0.1 to 0.6 s after. Jobs with no first table never wait.

**Nor across nodes.** We guessed that a node which waits for its own first replicas, most of them copies, would in effect wait for
everyone. It did not: nodes ended between 9 and 19 s, as those that were done took the store from the rest. So while leaders still
read first shards, the job's order says so, and nodes that share fetch nothing else.

**Waiting must end.** A first table with one unreadable file, or one very slow leader, would stop the job, and with all other nodes
idle nobody would look slow. So others pass after 3 s without progress, or once the store sends under a quarter of its best. Nothing
is held across nodes under a rate limit, whose parts would go unused. Half the chaos seeds now ask for a table first.
