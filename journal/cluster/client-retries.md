# When a client may repeat a write

## Problem

A write whose answer is lost may have been applied. If it is sent again, both copies can apply with another client's write
between them, and the history is no longer linearizable (P7). Yet a client that gives up at every election is of little use.

## Options

These were weighed by reasoning; only the last was built.

| Option | Verdict |
|---|---|
| Repeat every write, as a put is "idempotent" | Wrong as soon as a key has two writers |
| Request ids, remembered by each shard | Hides most faults, but adds state to each of 140,000 shards that must expire, split and merge with them |
| Repeat only what was certainly not applied, and report the rest as an unknown outcome | No state. The cost is an error for writes in flight at a fault |

## Keeping unknown outcomes rare

- gRPC returns the same code for "could not connect" and "broke after sending". It fills in the call's peer only once it has
  opened a stream, which tells the two apart. So a write to a node that is known to be down moves on to the next replica.
- A paused node keeps its sockets open, and its followers go on naming it as leader until they elect another. Each write that
  followed such a hint would be lost in turn. So a node that leaves one request unanswered gets no more until it answers a health
  check. The check runs in the background and calls wait at most 100 ms for it, so a distant node is still cleared.
- A fixed time limit per try would either be slow to leave a paused node or cut off a 16 MiB value on a slow link. Tries end on
  silence instead (see transport.md). Reads also have a limit of 3 s that doubles, for a node that is alive and gets nowhere.

## Tried on a cluster

Six nodes on one busy machine, data in RAM. `export` of 5.8 million pairs (1.5 GB of lines) took 7.3 s and 337 MB, and importing
it gave the backup's checksum. With a node paused it took 9.0 s, and with a node and a coordinator killed midway 9.1 s; both
outputs were identical to the first.

200,000 tiny tables on 12 nodes took 20 and 29 s, under a load average near 70. A profile showed gRPC's cost per call, spread
evenly over each table's look-up and its scan. Putting routes in the listing would remove the look-up; it has not been built.
