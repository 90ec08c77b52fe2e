# One shard's queue of writes

## The problem

160 callers put values of 50 kB over followers' links of 2 MB/s. Every get of another table in that shard failed after 15 s, while puts took 4 s, and `status` said that nothing was wrong.
A read is confirmed by a message to the followers, which joined the peer's one queue behind 8 MiB of entries. A try lasts 3 s, and each began again at the back.

## The design

| Part | Rule | What it does by itself |
|---|---|---|
| Passing (`replication/passing.go`) | A confirmation, or a small message of a group that has nothing queued, leaves in the next frame | Behind one value of 2.5 MB on a simulated link of 0.5 MB/s, gets take 0.8 s. The value takes 5 s |
| A window for each log (`pace/writes.go`) | 128 KiB, plus what was committed in the last 100 ms, or in twice the time of a commit that did not queue | With 100 writers of 20 kB on that link, gets take 0.5 s, where 4 s of writes are waiting |
| Turns (`node/writequeue.go`) | Writes wait in front of the log, and the table that has had the fewest bytes goes next | Another table's put takes under a second there |
| Refusal | After 5 s or half of the time to the deadline; at once if the queue stands and is longer than that | The outcome is certain, which it is not for a write that is in the log |
| Room for proposals | A group takes two thirds of what the others leave, and not of the whole | Two stalled shards no longer take it all |

What passes still waits for the bytes that gRPC and the socket hold, which are up to 1 MiB. The window is what keeps those few.

## Options that were not built

| Option | Why not |
|---|---|
| A second connection for small messages | It would pass the socket too, but doubles the connections of a node |
| Passing only between whole messages, which needs no new field | One value of 16 MiB would still hold reads for 8 s at 2 MB/s |
| Letting an append's answer confirm a read | The read still waits for the queue |
| A longer timeout for reads | Likewise |
| A window of a fixed time | Where a commit takes longer than that, as on a slow disk, the window shrinks to its least size |
| Admitting writes while the oldest one in the log is young | A burst enters whole |
| One window for a node | A stalled shard would hold it |

A release that does not read the new field says so by not setting a flag, and gets everything in order. So nothing waits for a cluster version.
