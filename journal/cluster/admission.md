# Admitting requests by bytes, and sharing out descriptors

## Problem

Nothing limited requests in flight. 128 writers of 16 MiB values took a node past 5 GiB in 8 s, and so did 128 readers. Separately, 300 idle
sockets used up the descriptors of a node that had 256, and Pebble panicked when it could not open a file.

## Requests

gRPC tells a server a message's length only by receiving all of it, and it opens the stream's window to the whole message when asked to.

| Option | Verdict |
|---|---|
| Limit the streams on a connection | Bounds nothing, as clients open more connections, and slows small requests. Not built |
| Count in an interceptor | Runs after the request is in memory. Not built |
| Read the length from the stream's first five bytes | Needs gRPC's internal types. Not built |
| Wrap each method, and take the length from metadata or else assume the worst | Built. Clients in other languages need no change |

A waiting stream still holds up to its 1 MiB window, so the queue is bounded too. It refuses only once its oldest call has waited 50 ms:
otherwise a burst of small requests with no stated length would be refused for bytes that they do not have.

Forwarded requests have a second budget. With one, forwarders could hold all of it while they wait for the leader, which may be themselves.

## Replies

A handler returns long before its reply has left, and gRPC has no hook for that moment. The reply is encoded into a buffer whose pool is the
call's ticket, so gRPC returns the ticket when it frees the buffer. It does not free one when the connection closes, or when a cancel races
the reply, so the connection's end and the garbage collector also return it.

A value's size is not known before it is read. Setting 16 MiB aside for each read would allow eight at a time, too few for a slow disk.
So a read sets aside a prediction, and one whose reply does not fit drops it, waits and reads again. A burst of large reads of a table whose
recent values were small was therefore bounded only by the count of calls, until [fetches were limited too](../bugs/bursts-of-large-values.md).

## Figures

Three nodes on one shared machine with a load average of 60 to 120, data in RAM, a budget of 128 MiB, one shard, 8 s, one run each. A small
put runs beside the large requests, on one of their connections.

| 128 clients, 16 MiB values | Largest node's peak | Large requests a second | Small put, median |
|---|---|---|---|
| Puts, before | 5,445 MiB | 1.9 | 242 ms |
| Puts, one prediction for each method | 2,042 MiB | 2.7 | 1,058 ms |
| Puts, as built | 1,930 MiB | 3.2 | 692 ms |
| Gets, before | 5,022 MiB | 100 | 36 ms |
| Gets, one prediction for each method | 914 MiB | 55 | 1,931 ms |
| Gets, as built | 832 MiB | 59 | 8 ms |

The first version began every method's prediction at the worst case, so the first fifty small puts queued behind large gets. Predictions are now for reads
only, and by table. In all three put runs about 100 puts ran out of time. The one error sampled from each run was an unknown outcome in the first two, and a plain refusal
in the last, where a call waits for at most a quarter of its remaining time.

Large gets ran at 0.6 of their former rate here, which is still 1 GB/s. How much of that is the budget and how much the machine's load was not separated.
The put figures include Raft's own queues, which were bounded at the same time.

## Descriptors

A cap on accepted connections, such as `netutil.LimitListener`, would let idle sockets lock out the cluster's own members. So a connection
counts as a stranger until its handshake ends, and the oldest stranger makes way for a new one. After that it counts against its role.
