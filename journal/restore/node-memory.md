# Keeping node memory flat

## The problem

A node's memory should not grow with the backup, or when its disk is slower than the store. Every buffer was bounded, so we
expected `lab bench memory` only to confirm that. Ten times the data took over twice the memory.

Peak resident MB of the largest node, 40 of them the program's own pages. Single runs unless two are given, with data in
`/dev/shm`, on a shared 32-core machine at a load average of 120 to 340.

| Build | 0.6 GB | 3 GB | 6 GB | 0.6 GB, disk ten times slower |
|---|---|---|---|---|
| With cgo, as `go build` makes it | 224, 202 | 340 | 489 | 206 |
| Without cgo, as released | 158 | 175 | | |
| **With cgo and two malloc arenas** | 145 | | 172 | 132 |

## The cause

The Go heap held 18 MB. `pmap` showed the rest in a dozen regions aligned to 64 MiB, which are glibc's arenas. With cgo,
Pebble's block cache comes from malloc. A read-back turns the 32 MB cache over many times, from whichever thread runs it, and
each thread's arena keeps what was freed into it. glibc allows eight arenas per core.

## The fix

The engine limits arenas to two, in a C constructor, which runs before the Go runtime starts threads. `MALLOC_ARENA_MAX` or
`CGO_ENABLED=0` would help only those who knew to set them.

Fewer arenas could mean waiting for their locks. Six pairs of `uncapped/ram --scale 0.125` took 3.2 to 3.7 CPU-s/GB either way.
Their times were 2.0 to 6.2 s before and 2.1 to 6.1 s after, which is too noisy to show a small loss.

With the slow disk, the restore took 1.00 times the disks' floor.

## Keeping the restore out of the cache

The cache later grew to 4 MiB a core, for the sake of its locks (cpu-per-byte.md), and these nodes see 32 cores. A read-back filled all 128 MiB,
and malloc's waste grew the longer it churned. It now goes past the cache (read-back.md), which only clients and shards that are tiny or
rewritten fill. Measured as above:

| Build | 0.6 GB | 6 GB | 0.6 GB, disk ten times slower |
|---|---|---|---|
| Through the cache | 226 | 306 | 222 |
| **Past it** | 79, 80 | 105, 107 | 69, 70 |
| Past it, without cgo | 72 | 102 | 65 |

Ten times the data still costs 26 to 30 MB more. It also has ten times the files, 6,000 on each node, and a heap profile half-way through
held 35 MB against 16. The largest parts of that difference that we could name were the entries of files that were listed ahead, Pebble's catalog of
external files, and the readers in its file cache. The first and last are bounded, and the catalog is the constant for each local file that P8 allows. The
profile's samples are too coarse to account for all of it. With 12 GB in 375 files, an eight-core node peaks at about 100 MB.
