# Raft's memory

## The problem

A leader's disk stalled for half a minute, and another node took over and served 1,500 reads. When the disk came back, that healthy node grew
from 58 MiB to several GiB. Each read had sent the stalled follower a heartbeat. It answered them all at once, and for each answer the library
read 1 MiB of log from disk to probe it, before anything was sent or refused.

## The fix

| Option | Verdict |
|---|---|
| Flush after every few answers | Bounds memory, but still reads and sends the same megabyte 1,500 times |
| Return no entries from the log when over a budget | The library's contract demands at least one |
| Merge a follower's answers within a round, and send nothing to a host that is not live | Chosen. An answer that confirms a read confirms all earlier ones |

The same test now peaks at 63 MiB, with the disk full or frozen.

## The other queues

Each of these had a bound for one group or one peer, and so none for a node with 2,800 groups and dozens of peers. `memory.go` has the limits.

| Queue | Before | Now |
|---|---|---|
| Entries read from disk to be sent | 8 MiB for each follower of each group | Eight replicas read at a time |
| Received entries | Counted only until their round began, though a stalled sync held them | Counted until they are stored |
| Bytes waiting for a link | 24 MiB for each peer | 128 MiB in all, and then 1 MiB for each, so that stuck links starve no other |
| Orders and resyncs in a mailbox | One for each call | The latest replaces the rest |

A reader gives its place up before it calls its state machine. Applying a merge waits for another replica, which might be waiting for a place.
