# One cut across many shards, without clocks

The hold and marks described here were [later replaced](a-cut-that-wakes-nobody.md).

**The problem.** Shards commit on their own and there are no timestamps. Yet if a write is in a backup, so must be every
write that was acknowledged before it began. Writes may pause for under a second, and no clock may decide what is safe.

## Options

| Option | Outcome |
|---|---|
| Pin every shard at about the same time, with no hold | Tried, by removing the hold and the check. Wrong: the rising-numbers test found a writer's 288 without its 265 |
| The check alone: accept a cut if no shard changed while it was taken | Tried, by removing the hold. Beside 12 writers the test, which takes 6 s, had not finished after 40 s |
| A hold entry in each log that makes replicas refuse writes, then a second entry or a confirmation | Not built. The hold would be replicated state, which here costs a flush of the engine, must be replayed alike, and needs another entry to end if the coordinator dies |
| Timestamps and old versions, the way of CockroachDB and TiDB as I recall them | Not built. No pause, but every key gains a version and restored files could no longer be attached as they are |
| **A hold in the leader's memory, proved afterwards by the log** | Chosen |

The leader of each shard keeps new writes waiting, lets those under way finish, and notes its count of applied changes.
Once all leaders have answered, each commits a mark, where every replica pins a view. The count at the mark must be the
same. What was applied at the hold was committed before the last answer, and the mark after it, so every view is its shard's
state at that one instant. The hold is then only a way to make success likely. It can end on a 0.75 s timer, or vanish with
a leader, and the worst result is another try. The mark's commit need not even fit inside the hold: it only has to be
queued before the writes are. Holding and marking 47 idle shards on 4 nodes took 12 ms.

A frozen shard is refused, since its neighbour may already be taking its writes. Creates, drops and renames are caught by reading
the catalog after the marks, and wait for a try that is under way. At first creates were not, which [the review](../testing/review.md) found.

## What survives

All three replicas pin, so a crash costs only that node's unfinished pieces, and any of the three can do the work. Nothing
on a node is durable: a view cannot outlive its process anyway. The catalog has the cut's id and its number of pieces; the
nodes have the pieces, the table names and the finished file entries, and a new leader asks them. A backup of 2 GB and 2,000
tables wrote 6 kB to the catalog.

The same pairs give the same bytes, so a second copy of a piece could have reused the first's names. It does not, because a
late writer of another version, or with a bad disk, could then replace a file that the manifest names. Unique names need a
listing to clean up. That listing also catches a directory that is not really shared, which would otherwise give a root
whose files lie on several machines.

The root passes through the catalog before the store. Otherwise a cancel could delete files while a deposed leader writes
the root, leaving a broken backup that passes for whole. The price is that a job cancelled in the last moments must keep its objects.
At first such a cancel was refused, which left a job whose store had gone paused for ever.

## Speed

`lab bench backup/...`, links of 5 MB/s, floor 13.4 s (14.9 s with a slow node). Every run read back right. The 32 cores were
shared, with a load average from 120 to 560, so these mostly bound the design from above. All runs are listed.

| Version | Row | Nodes | Time over floor | Machine busy |
|---|---|---|---|---|
| First | even, slow-node | 9 | 1.19, 1.27 | 67%, 75% |
| Tiny tables first; commit overlapped; adaptive uploads; yields to clients | even, slow-node, busy | 9 | 1.16, 1.34, 1.66 | 88%, 89%, 82% |
| The same | even | 30 | 1.55, 2.55 | 77%, 97% |
| Upload width kept between pieces; no replica moves in the set-up | even, busy | 15, 9 | 1.24, 1.53 | 98%, 82% |
| The same | even | 30 | 1.45, 2.06 | 93%, 96% |
| The same, with a quarter of the data and of the links | even | 30 | 1.53 | 97% |
| Calmer overtaking; strays deleted without a second listing | even | 30 | 1.48, 1.19 | 95%, 75% |
| The same | even | 6 | 1.14 | 95% |

In the last four runs the links sent 1.00 to 1.02 copies, and the busiest sent 1.03 to 1.07 times the mean. The scheduler
alone, simulated on 30 links over ten seeds, takes at worst 1.07 of the links' time, 1.23 with two dead nodes and 1.39 with
one at a fiftieth of its speed. The same code took 1.48 and 1.19 on 30 nodes as the machine's load fell, so I take the misses
to be starved processes; it has not run on a quiet machine. `busy` misses its goal: client p99 went from 16 to 65 ms and from 12 to 43 ms, with no errors or stalls, although
the nodes did yield.

Later, `backup/busy` met its goal on 9 nodes with the machine 38% busy: 3.1 ms idle and 7.3 ms beside the backup. On 30 nodes, at 50 to
66%, it still missed: 6 to 30, 4 to 30 and 14 to 50 ms. In the last two, 73 and 91% of the operations over 14 ms fell in the first 2 s,
when all nodes start at once. Four fifths were reads, as in the workload, so the cut's hold on writes is not the main cause. Starting
at 1 MiB/s and doubling every 250 ms did not settle it: p99 went from 29 to 65 and from 10 to 25 ms on a busier machine, the slow
operations came later, and the backup took 1.41 times its floor instead of 1.2. That was dropped.

A later guess was the links: a node has up to 72 uploads, and a small message waits for its share. A build that logged the wait which the links impose on each message under 1 kB
did not bear that out. Its p99 was 3.1 ms in the first 2 s and about 1 ms afterwards, against 2.7 and 1 ms in the restore of `busy`, which meets its goal. That was one run each, at a load average
over 100, which may have kept the links less full. The next suspect is CPU at the start, when 30 nodes each make up to 15 files at once on the same 32 cores. It is untested, and nothing was changed.

## Wrong guesses

- **My first test of the cut proved nothing.** It passed three times with the hold and the check both removed: on loopback
  all marks land within one write's latency. It now delays the coordinators' messages to one node, and failed three runs of
  four against that mutation with four backups a run. It takes eight.
- **I assumed that Pebble's table writer calls `Write` from the caller's goroutine.** It has its own, and the race detector
  in the fault tests caught me reading the buffer's length.
- **An idle node judged stragglers by its last piece's pace**, which after a piece of tiny tables is far too hopeful. Some
  30-node runs took 1.5 to 2.3 s to commit and not 0.2 s, apparently tidying what restarted copies had left.
  It now uses its pace over all its pieces.
- **One run of 2.55 was partly the benchmark's fault.** The nodes received 1.2 GB while backing up, as replicas moved after
  the set-up's restore.
