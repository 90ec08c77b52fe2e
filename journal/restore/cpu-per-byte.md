# CPU per byte with no caps

## The problem

`uncapped` gives three nodes eight cores each and 12 GB in 32 MB files. Its goals are 3.3 CPU-s per GB of each replica, 2.4 GB/s
a node in RAM, and the time of three rclone copies. It had only run at half scale, and missed all three. Eight cores at 3.3
CPU-s/GB make 2.42 GB/s, so the second goal needs either far less CPU than the first or no idle moment at all.

Two virtual machines of 32 threads were used: a shared one (EPYC, family 26), and one that ran nothing else (EPYC, family 25).
Rows marked "timed only" come from a build that reused one backup and skipped the benchmark's checks after the restore.

## Why a full run once printed nothing

We could not repeat that run, but found three things that fit. `--json` prints only at the end, and `--timeout` covers only the
restore, so a limit set from outside can end a healthy run in silence.

- **Memory that a virtual machine has never touched is slow**, about 4 CPU-s/GB on the shared one, and is charged to whoever
  writes it first. The first run on the quiet machine took 128 s: 42 to generate, 23 to restore at 13.3 CPU-s/GB, 46 to check,
  and 13 for rclone and cleaning up. The next five took 77 to 82 s. Discard the first run.
- The shared machine hands free memory back to its host after two seconds, so there every full run is a first run: 35 s, with
  half of the profile in the kernel's clearing of new pages. For its figures below, another process held touched memory and let
  it go just ahead of the restore.
- rclone's copies lay beside the cluster's: 84 GB, on a disk with 79 GB free. rclone now runs last, after the cluster is deleted,
  so a run needs 48 GB. On a first run that gives rclone the warm memory.

## What was changed

Full scale in RAM on the quiet machine, not counting first runs.

| Build | Runs | GB/s a node | CPU-s/GB | Time over rclone's |
|---|---|---|---|---|
| Before | 2 | 1.25, 1.31 | 4.05, 3.78 | 1.75, 1.60 |
| Packs in parts, read-back in sections | 3 | 1.31 to 1.54 | 3.63 to 4.00 | 1.49 to 1.61 |
| And more locks in the block cache (timed only) | 3 | 1.84 to 1.97 | 3.40 to 3.60 | |
| And read-back on half the cores | 2 | 1.88, 2.01 | 3.38, 3.21 | 1.25, 1.16 |

At that point the CPU goal was met in some runs only, and the other two were missed; [a second round](#second-round) follows. The last build's first run, in partly cold memory, gave 1.34
GB/s, 5.08 CPU-s/GB and 1.71. On disk, at half scale on the shared machine, one run gave 3.15 CPU-s/GB and 0.72 of rclone's time.

**A pack starts a new file after each 16 MiB.** Writers to one file take turns in the kernel, and spin while they wait. With
cold memory that was about 30% of a node's profile. The scheduler had avoided it by spreading requests over shards, which finishes
them all late, and now does so only for small files. The price is a sync for each part.

**A shard is read back in sections of 8 MiB or more**, on several cores, from one view. On one core the last shard took over half a
second. The sections cover the whole span, so a pair that belongs to no file is still found.

**The block cache has four locks for each core.** The first two changes left a third of the cores idle. Downloads began at 2.5 GB/s a
node and slowed after two seconds, when a gigabyte was waiting to be read back. Pebble gives a cache of 32 MB four locks, and evicts
and frees a block under one for every block that it reads. Reading back 256 MB on the shared machine at rest, three builds at once:

| Cache | 1 core: CPU-s/GB | 8 cores: CPU-s/GB | GB/s | GB/s with 64 malloc arenas | GB/s without cgo |
|---|---|---|---|---|---|
| 32 MB, 4 locks | 2.1 | 4.2 to 4.6 | 0.9 to 1.1 | 1.2 | 0.9 to 1.0 |
| 160 MB, 32 locks | 2.0 | 3.1 to 4.1 | 1.4 to 2.0 | 2.1 | 2.0 to 2.3 |
| None | 2.3 | 3.6 to 3.9 | 1.6 to 1.7 | 2.0 | 1.1 |

There is no setting for the locks, so the engine asks for a large cache and reserves the surplus. It keeps 1 MiB behind each lock, so
that index blocks fit, which makes the cache grow by 4 MiB a core beyond eight. The nodes of `memory` see 32 cores, and now peak at 225
MB with 0.6 GB and 271 MB with 3 GB, one run each, where they had 145 MB with 0.6 GB and 172 MB with 6 GB.

**Half the cores read back, and streams give way when they are behind.** Once 48 MiB a core is unread, no more requests start than there
are readers, and fewer as it grows. This gained no time, but saved 3% to 9% of the CPU in three pairs of runs (rows j and k), and 15 MB.

## What else was tried

Full scale, quiet machine, timed only, three runs each in turn. Each row adds to the one it names.

| | Option | GB/s a node | CPU-s/GB |
|---|---|---|---|
| a | The first three changes | 1.84 to 1.97 | 3.40 to 3.60 |
| b | a, and the store sends files with `sendfile` | 1.74 to 2.02 | 3.42 to 3.89 |
| c | b, and the store has cores of its own | 1.79 to 1.92 | 3.58 to 3.84 |
| d | b, and fewer streams while read-back is behind | 1.81 to 1.94 | 3.51 to 3.76 |
| e | d, reading back on four cores | 1.81 to 1.89 | 3.57 to 3.61 |
| f | d, on three cores | 1.69 to 1.79 | 3.38 to 3.60 |
| g | e, with eight malloc arenas | 1.91 to 2.02 | 3.34 to 3.56 |
| h | g, with no block cache | 2.06 to 2.26 | 3.13 to 3.39 |
| i | e, without cgo, as released | 1.60 to 1.72 | 3.88 to 4.06 |
| j | a, measured again later | 1.84 to 1.94 | 3.45 to 3.61 |
| k | j, on four cores with fewer streams while behind: **the default** | 1.82 to 2.01 | 3.15 to 3.45 |
| l | k, with no block cache | 1.94 to 2.14 | 3.13 to 3.36 |

`sendfile` cut the store from 3.5 cores to 1.2 and gained the nodes nothing, so it was dropped. Rows h and l would need a cache that
shrinks while no client reads, and h also the arenas that node-memory.md had to limit. That helps only builds with cgo: without, a cache of
nothing means constant garbage collection.

Smaller trials on the shared machine, all within its noise: download buffers of 64 and 512 KiB, at most six requests, and hashing small
pairs in a buffer on the stack (2.14 to 2.23 CPU-s/GB of read-back, against 2.10 to 2.35).

Wrong guesses: that planning and settling matter in a five-second run (they take 0.03 s together); that the pacer starts slowly (the
first half second is among the fastest); that read-back falls unevenly (the nodes' last ones ended within 0.2 s); and that it makes a
system call for each block (Pebble reads ahead by up to 1 MB).

## What limited it

CPU: the nodes kept 19 or 20 of their 24 cores busy. A profile of all three with the first three changes, at half scale on the shared machine, which cost 3.9 CPU-s/GB
under the profiler and 3.1 without:

| Work | Share |
|---|---|
| Reading back a third of the bytes | 43% |
| of which: Pebble's iterators and copies | 13% |
| the block cache, malloc and waking from their locks | 14% |
| Snappy | 7% |
| reading the pack | 5% |
| hashing pairs | 4% |
| Writing packs: the kernel's pages of 4 KiB | 26% |
| SHA-256, with the processor's instructions | 19% |
| Reading sockets | 8% |

rclone needs only the second and the last, and took 4.8 to 5.8 s. So matching it, like 2.4 GB/s, means doing all of this in 5 s.

One design would remove much of the read-back. Iterating over the files themselves (`NewExternalIter`, which uses no cache) took 1.9 to
2.3 CPU-s/GB on eight cores, with or without cgo, where the engine's iterator took 4.0 to 4.4. That projects to about 2.8 CPU-s/GB in
all. It was not built like that, because P1's checksum would then no longer cover the path that a client reads: the table's prefix, each file's
bounds, and whatever else lies in the span.

## Second round

### Reading back past the cache

Pebble can be asked for just those three things, and read-back.md says how. One shard of 242 MB on the shared machine, while it was
busy, in CPU-s for each stored GB. Single runs:

| Files | Pebble's iterator: 1 core | 8 cores | Past the cache: 1 core | 8 cores |
|---|---|---|---|---|
| **Snappy, 16 KiB blocks** | 2.84 | 4.94 | 2.21 | 2.58 |
| Snappy, 32 KiB | 3.17 | 4.31 | 2.26 | 2.62 |
| MinLZ, 16 KiB (6% smaller) | 2.77 | 4.62 | 2.17 | 2.73 |

Neither another block size nor MinLZ gained enough to change what backups are written with. Smaller costs were lost in the noise of
separate runs, so these took turns in one process, twelve times each:

| Reading the pack | 1 core | 8 cores | And hashing small pairs on the stack: 1 core | 8 cores |
|---|---|---|---|---|
| A system call for each block | 2.38 | 2.83 | 2.27 | 2.58 |
| Pebble's read-ahead, of up to 1 MiB | 2.13 | 2.57 | 2.05 | 2.35 |
| **128 KiB ahead** | 2.14 | 2.34 | **2.07** | **2.11** |

So the stack buffer, which the first round could not tell from noise, is worth 3% to 10%.

`uncapped/ram` at full scale, on two quiet machines. Their first runs, in cold memory, are left out: 13.0 and 13.2 s, 8.0 and 8.1
CPU-s/GB, and for the second 2.51 times rclone.

| Build | Runs | GB/s a node | CPU-s/GB | Time over rclone's |
|---|---|---|---|---|
| Through Pebble's iterator, timed only | 2 | 1.92, 1.94 | 3.25, 3.21 | |
| **Past the cache**, timed only | 8 | 2.34 to 2.67 | 2.49 to 2.77 | 0.93, 0.91 |
| **The same, with all checks** | 2 | 2.32, 2.26 | 2.75, 2.82 | 1.01, 1.04 |
| Reading back on all eight cores, timed only | 8 | 1.90 to 2.55 | 2.62 to 3.05 | |
| That, with twelve streams at least | 2 | 2.54, 2.48 | 2.68, 2.76 | |
| That, with six streams and without cgo, as released | 2 | 2.46, 2.40 | 2.72, 2.77 | |

**The CPU goal is met. 2.4 GB/s is met in five runs of ten, and rclone's time in two of four.** The second machine's host was busier,
and the times followed that. Releases have lost their handicap, since no block is allocated.

With the cache's locks gone, reading back on all cores was expected to win, and the first two runs hinted so. It then lost all six
pairs of runs, in time and in CPU, so half the cores stay. The nodes still keep only 19 or 20 of their 24 cores busy, with twelve streams
as with six. Our guess is the store, which takes 5.5 cores and is not kept off theirs; that was not tested again. What remains is
writing packs (30%), the read-back (27%), SHA-256 (26%) and sockets (11%).

### Direct writes were slow

On disk the nodes used three cores in all, so a small program tried the patterns of writing alone: 18 writers, 64 files of 32 MiB, six
runs each on a quiet machine. The disk's speed drifted by a third, and the third row was the slowest in five of the six turns.

| Pattern | GB/s | Requests to the disk |
|---|---|---|
| As rclone: `fallocate`, the page cache, one sync at the end | 2.1 to 3.7 | 550 |
| As a leader: the page cache, written back each MiB, a sync for each file | 2.2 to 4.0 | 2,400 to 2,700 |
| As a follower was: direct, 1 MiB from the Go heap's kind of pages, a sync for each file | 1.5 to 2.2 | 2,800 to 3,700 |
| **The same from a huge page** | 2.5 to 4.0 | 2,300 |
| That, with one sync at the end | 2.4 to 4.2 | 2,100 |
| That, with a sync for each file and three logs syncing without pause | 2.4 to 3.8 | 2,700 |
| From huge pages, 4 MiB at a time after `fallocate` | 2.6 to 4.4 | 730 |

The syncs, which we had suspected, cost next to nothing. A direct write hands the disk the buffer's own pages, and 1 MiB of small ones is up
to 256 segments, of which this disk takes 254 in a request. Halving the buffer did not help, so the segments cost more than the split.
The buffers now lie in huge pages, two in each. A kernel that has none to give writes as before.

`uncapped/disk`, timed only, in seconds and CPU-s/GB. The first machine's disk was slower and less steady.

| Followers' writes | First machine, scale 0.33 | Second, scale 0.25 | CPU-s/GB |
|---|---|---|---|
| Direct, from small pages | 10.4, 12.8 | 4.3, 4.5, and 6.4 in cold memory | 2.61 to 2.69 |
| **Direct, from huge pages** | 10.3, 11.2 | 3.2, 3.2, 4.5 | 2.66 to 2.71 |
| Through the page cache | 7.5, 8.8 | 2.6, 3.3, 3.6 | 2.96 to 3.06 |
| Huge pages, `fallocate`, and writing back each 4 MiB; on the second machine, 4 MiB buffers too | 8.1, 11.7 | 2.8, 3.2, 3.8 | 2.30 to 2.51 |
| rclone | 11.9, 6.9 | 6.6, 5.1, 5.5 | |

The page cache was as fast or faster here, but costs a tenth more CPU, which is what limits small machines (one-core.md), and evicts what clients
read. Larger writes save CPU, but hold four times the memory for each stream and make log writes wait behind longer bursts; their effect
on clients was not measured, so they were left. At full scale, timed only, the chosen design took 19.2, 30.6 and 45.2 s as the disk
slowed from run to run: **0.52, 0.77 and 1.07 of rclone's time**, at 2.53 to 2.60 CPU-s/GB.

### Why full runs lost to rclone on disk

Full runs took 1.26 to 1.57 times rclone's time, where timed-only ones had taken 0.52 to 1.07. We guessed that the generated backup was still
being written back, but it is synced. Sampling the disk showed the cause. This virtual disk takes about 26 GB at 2.5 to 5 GB/s, and then 0.6 GB/s, as a cache in
its host would. The 12 GB backup had used half of that allowance just before the restore, while rclone, which runs after the checks, had all of it. Both then wrote at the same 0.6 GB/s.

A real store is not on the nodes' disk. We left `uncapped/disk` as it was, since it had missed, and added `uncapped/own-disk` with the store's files in RAM. The first
run of each, on a shared machine, took 35.2 s against rclone's 26.7, and 22.6 s against 21.8.

Three later runs of `uncapped/disk`, alone, took 25.6, 12.8 and 27.9 s, against rclone's 25.3, 25.8 and 21.4. The disk's burst varies more than the two programs do, so the goal
is neither met nor clearly out of reach. In RAM, three runs gave 2.33, 2.39 and 2.45 GB/s, at 0.91 to 0.93 of rclone's time; nothing more was tried after the second round's profile.

## Using the tables at once

`after`, at full scale with data in `/dev/shm`, on the shared machine while others used it. All runs were verified, and had no client
error or stall.

| Run | Client p99, ms | After compaction | Ratio (goal 2) | Nodes' CPU per operation, ms | Peak disk (goal 1.3) |
|---|---|---|---|---|---|
| `tiny-files` | 20.8 | 38.9 | 0.54 | 2.45, then 2.45 | 0.84 |
| `large-files` | 16.9 | 7.0 | **2.41** | 1.82, then 2.04 | 1.03 |
| `large-files`, again | 21.5 | 55.4 | 0.39 | 1.93, then 1.42 | 1.03 |

The first `large-files` run missed, and nothing was changed for it. The p99 after compaction comes from ten seconds, and differed
eightfold between the two runs, so here the ratio measures the neighbours. It needs a machine at rest.
