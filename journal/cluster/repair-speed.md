# Repair at the speed of the links

## Problem

On 30 real machines, copying a lost node's 18 GB to nine others took 3.7 times what their links need. A node of the target holds 720 GB.
With links of 5 MB/s the same repair took 1.05 times its floor, so the limit was not the scheduling but something that grows with the rate.

A snapshot read every pair through the engine's iterator and compressed it again. `go test ./internal/storage/engine -run XXX -bench Stream` gives the processor time of
sending and storing one, on a shared and busy machine:

| Snapshot | CPU-s for each stored GB | Bytes sent over bytes stored |
|---|---|---|
| Rewritten | 23 | 1.01 |
| Files as they are, with their blocks checked | 2.9 | 1.00 |

## Which files can travel as they are

| Option | Verdict |
|---|---|
| Every attached file, with the writes above them as tables of sets and deletes | Not built. It would also cover files that clients have touched, but every record would come from the scan below, with no way to check it |
| Pebble's own tables too | Not built. They carry sequence numbers, which an ingest refuses, and overlap each other |
| Compare each file with the view, pair by pair | Not built. Proof by content, but it decompresses everything twice |
| **Attached files with nothing above them; rewrite the gaps** | Chosen |

So a shard that clients have rewritten all over is still copied at the old cost. Its files are by then Pebble's own.

Finding the untouched files takes Pebble's `ScanInternal`, which in v2.1.7 ends without an error when a read fails. A file with a write above it would then pass
for untouched, and the copy would silently lack that write. The scan is therefore trusted only if no read failed anywhere in the engine while it ran, and an ordinary
iterator can pass the place where it ended. `TestAFailedReadHidesNoWriteFromACopy` fails without the first check. Only a change in Pebble would make them needless.

Copying raw bytes would also copy rot, which the iterator used to catch. The sender validates each block, and the receiver gets no end of the stream if one is bad. Validating
before sending would leave the receiver waiting, for minutes with a large file under a tight budget, so the two advance together.

## Scheduling

Repair gave each replica to the node that held fewest, and waited if that node had its eight copies under way. One slow receiver thus set the pace for all. It
now skips such nodes. In the simulation, a receiver at a quarter of the speed lengthens a drain from 27 steps to 39.

A node also refused a fifth incoming snapshot although it could be ordered eight, and the sender then slept and captured again. Both limits are now eight.

Only leaders send. They are spread over all of the lost node's partners, which with three zones are twice as many as the receivers, so letting followers send too was not built.

## Results

`lab bench repair` and `lab bench disk/busy/repair` ran side by side on a quiet 32-core machine, alternately before and after files were sent as they are and the slots were raised to eight.

| | Before | After | Goal |
|---|---|---|---|
| `repair`, over the floor | 1.47, 1.82, 1.24 | 1.09, 1.13, 1.22 | 1.25 |
| `disk/busy/repair`, over the floor | 1.83, 1.59, 1.71 | 1.74, 1.78, 1.73 | None |
| Its clients' p99, in ms | 133, 137, 132 | 79, 148, 139 | 40 over idle |
| The same when idle | 76, 30, 33 | 28, 33, 28 | |

The first release had a p99 of 2.8 s there; the gain is the node's disk budget, not this change. The goal for it is missed, and the cause was not found. A sender's eight streams
each read before they pay the budget, so bounding those reads is the next thing to try. That row's floor counts only writes, while one budget covers each node's reads and writes.

`repair` has links of 5 MB/s, at which the first release took 1.05 when run alone, so it says little about fast links. The run on real machines that showed 3.7 has not been repeated.
