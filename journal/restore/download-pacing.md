# How much a node has in flight

## The problem

One set of defaults has to fill a 0.2 MB/s link with 5 kB files and a link of several GB/s with 32 MB files, from a store
that may cap each connection, its total bandwidth or its request rate. Nobody tells a node which. Too little in flight
leaves the link idle. Too much makes every shard finish late, queues client traffic and draws 503s.

TiDB BR and CockroachDB use fixed counts (tokens per store, workers per node) that an operator tunes. The loader's first
version had 32 requests and 32 MB. It reached 1.03 x the floor on `even`, but only about 880 files a second per node from
a 30 ms store with no caps.

## What runs now

Each part is a state machine in `internal/pace`. The rules for clients and the disk have since been [replaced](disk-queue.md).

| Part | Rule |
|---|---|
| Window | Three first-byte latencies of bytes, at the rate that has been arriving. Rate and window raise each other until something is full |
| Streams | A large body counts as one stream. There are 6 to 64: more while one stream keeps 75% of its best speed, fewer under 45% |
| Ranges | A request should last about 2 s. Ranges shrink with the bytes left, so that all streams end together |
| Stalls | After ten latencies without a byte (more on a crowded link), the rest of the range is asked for on another connection |
| 503s | A request rate per node that settles where 0.75 / sqrt(rate) of requests are refused, between 3% and 20% |
| Clients | While over 1.5% of client requests are late, give up bandwidth: at most four times that share, and never over half |
| Disk | A body has one 128 KiB buffer, packs are written back each MiB, and no shard starts while finished ones pile up |

A stalled request is replaced, not raced. A body resumes by range, so replacing it loses only a connection, and two
writers never share a range of the pack.

## Fixed tokens or adaptive

`lab bench ROW --scale 0.2` (6 nodes), each run on a new seed and verified, five runs at a time on a shared 32-core VM
whose load average was 60 to 180 (up to 330 for `classic`). Times are multiples of the floor. The adaptive column is the
worst of three runs; the others are single runs. `fixed-tokens` still shares downloads and verifies early.

| Row | Adaptive | 4 tokens | 128 tokens | `classic`, 64 tokens |
|---|---|---|---|---|
| `even` | 1.03 | 1.08 | 1.03 | 1.04 |
| seconds until half the tables | 3.2 | 6.3 | 9.1 | 42.0 |
| `store-bound` | 1.04 | | 1.23 | 3.02 |
| `request-bound` | 1.05 | 2.19 | 1.12 | 3.11 |
| 503s per file | 0.08 | 0 | 6.4 | 15.6 |
| `flaky-store` | 1.03 | | 2.49 (36 tokens) | 2.51 |
| `busy` | 1.02 | | | 1.06 |

Any count fills an evenly capped link, so adapting gains no time on `even`. It gains order: 128 requests spread the link
over many shards, and the early ones finish late. Elsewhere no count is right twice, and without hedging one stalled body
adds its whole minute.

`classic` was also run with 36 and 128 tokens, at a load of 400 to 700, which was too busy to rank them: 1.08 and 1.08 on
`even`, 3.39 and 3.46 on `store-bound`, and with 36, 4.02 on `request-bound` and 2.21 on `flaky-store`. At a load of 400 the
adaptive runs' worst were 1.10, 1.11, 1.24 and 1.11 in the table's order.

`busy` is not settled by these runs. Client p99 was 27, 18 and 22 ms, but idle p99 was 7, 13 and 47 ms, so the first run
missed its goal and the machine's noise exceeds the effect. Downloads hardly slowed, so only the model shows that yielding
works. Nor could `uncapped` be timed: a node pinned to eight cores got less than one. It cost 3.5 CPU-s/GB at a quarter of
the size. Nodes peaked at 225, 243 and 256 MB for 3, 6 and 12 GB.

With `--rate-limit` at 5 and 15 MB/s on six nodes, the store's rate over each 3 s was between 95.8% and 102.8% of the
limit, until the tail that shared-downloads.md describes.

## What failed on the way

The first four were found in a fluid model with simulated time (`window_test.go`, `pace_test.go`), before any cluster ran.

- **More streams while the node's total rate rises.** Behind a full store a node always gains from another stream, at the
  others' expense. Running all nodes' trials in the same wall-clock slots should have cancelled that, and did not: ten
  nodes crept to 34 requests each where 8 filled the store. Judging by the speed of one stream gave 9 to 10.
- **A byte cost fixed when a request starts.** Long requests kept costs from an older window, so the number in flight was
  not the number being judged: 49% of a link whose connections were very slow. Large requests are now counted instead.
- **Learning latency from every request.** In a crowd the wait includes the window's own queue, so only requests sent
  with few others in flight may raise the estimate. Letting crowded ones lower it freely left 23% of the link in use
  after the store's latency rose from 30 to 200 ms.
- **One target share of 503s for all nodes.** That filled the store, but shares drifted: 7 to 387 requests a second among
  150 nodes. A target that falls with the rate gave 27 to 112, with 9% of requests refused.
- **A lost tick.** One timer serves both the tick and the rate limits. Setting it for a distant limit just after it had
  fired swallowed the tick, which stopped progress reports and hedging. A test with a limit of one byte a second found it.

Still imperfect: behind a full store, a node cannot tell the others' queue from the store's latency. With tiny files the
model settles near 100 requests per node where 20 would do, and only a 600 ms cap on the window bounds that.

## Writing packs

Eight writers that hash and write 128 KiB at a time, on tmpfs, two runs on a busy machine:

| Files written at once | GB/s | CPU-s/GB |
|---|---|---|
| 1 | 0.9 to 1.0 | 1.8 to 2.2 |
| 2 | 1.3 to 2.0 | 1.7 to 1.9 |
| 8 | 3.0 to 3.4 | 1.5 |

Writes to one file take turns in the kernel. So past 700 MB/s into one pack, requests go to the next shard. A lock of our
own in front of the file saved a little CPU and was slower; preallocating was slower too. Large files have since got a file each
(cpu-per-byte.md).

Client latency during `busy` was 439 ms at p99 on a disk and 14 ms in memory, so the cause was syncs, not links. A
bystander's `fdatasync` beside writers of packs, on ext4, two runs each (3 to 4 ms with no writers):

| Writers | p99, one sync at the end | p99, write-back each MiB |
|---|---|---|
| 30 at 5 MB/s, packs of 6 MiB | 9 and 38 ms | 8 and 8 ms |
| 1 at 100 MB/s, packs of 256 MiB | 78 and 88 ms | 5 and 12 ms |

## Where the CPU goes

With 32 MB files a node's profile is the kernel's copy into the pack (33%), SHA-256 (28%), the leader's read-back (29%) and
the socket (6%). With tiny files at a capped rate it is flat: system calls 22%, the Go scheduler 16%, attaching 6%.

## Yielding half of nothing

Three of 200 fault runs (seeds 50012, 50030 and 50147) never finished their restore, with one node "at 0% of its peers". All three
shared downloads and had just restarted that node. We suspected the newest changes: the precedence of first tables, the budget for
file lists, and reports that wait for a beat. None was to blame. Running the seeds seven times each hung nine of the 21, and a
goroutine dump showed a copy asleep in `yieldFor`.

Yielding takes the download rate of the moment as the whole, and keeps at least half. Faults make clients late just when a node
is waiting for its peers, and the smoothed rate has then decayed towards zero. At half of that, a read of 4 kB was owed for longer
than the run. A milder form had no need of faults: a rate taken in any lull stayed the ceiling for as long as clients were late.

Now yielding does not begin under 64 KiB/s; the limit is lifted for one second in 30, to measure the whole again; a debt is paid at
the present rate; and a copy sleeps a second at most. None of 21 runs of those seeds then hung.

## Two stalls taken for a silent store

[On 150 and 900 machines](../scale/many-machines.md#what-else-showed), with large files and healthy stores, the status said that the store had
stopped sending to one node or another. A request that is silent for its patience, which may be just 0.4 s, is given up and counts as a
failure. Two failures became trouble 2 s after the first, unless some request ended well meanwhile. With small files one always does. A request
for a large file is meant to last 2 to 8 s, so two stalls were enough while every other stream ran. A test with one moving file beside
two silent ones reproduced it.

It was more than wording. A node with trouble is given no work from others, and is named if it is also slow; trouble on most nodes shows the job
as paused. Whether that accounts for any of the 69 nodes named on 900 is not known. Nor is why the requests stalled.

Two other suspects were cleared by reading. Time in a disk write was never counted as silence, and the trouble did end with the next whole request.
A node that is itself frozen can give up all its requests at once, though, which led to the same report.

| Option | Verdict |
|---|---|
| End the run of failures whenever bytes arrive | No: that run also spaces requests in an outage, and bytes do arrive while a disk refuses them or their hashes are wrong |
| Require 2 s since the last byte | No: a node that asks for nothing, during a read-back or under a rate limit, would blame the store |
| **Require 2 s of waiting for the store since the last byte, and count a late tick as a punctual one** | Chosen. Requests are sent and given up as before |

Other failures, such as two refusals amid long requests, can still show as trouble until one of those ends. They are named in the store's own words.
