# Attaching tiny files in packs, or rewriting them into one

## The problem

Attaching copies no bytes, but each file stays a table of its own in Pebble, with its metadata in memory and in the MANIFEST.
`request-bound` and `tallowmere` leave 20,000 files of 5 kB on each node. Rewriting a shard's files into one pays once, per
byte. ingest.md has what other systems do; CockroachDB also treats small files apart, as plain writes.

All runs below had their data in `/dev/shm`, on a shared 32-core machine, and were verified.

## In a cluster

`after/tiny-files` and `restart` at `--scale 0.1`: 3 nodes with 20,000 files each. Three seeds, the same on both sides, run side
by side at a load average of 230 to 370. Only leaders read back.

| | Attach | Rewrite |
|---|---|---|
| Time / floor | 1.04 to 1.07 | 1.05 to 1.07 |
| CPU-s/GB | 83 to 95 | 79 to 98 |
| Node peak, MB | 183 to 188 | 122 to 128 |
| Peak disk / restored bytes | 1.03 | 0.81 |
| From a restart until it answers, s | 0.79, 0.83, 0.97 | 0.34, 0.26, 0.42 |
| Client p99 afterwards, ms | 40, 32, 34 | 26, 20, 25 |
| That over the p99 after compaction | 2.97, 3.09, 1.60 | 1.65, 1.10, 0.73 |

On `many-tables/64000 --scale 0.25`, with 2 kB files, attaching took 83 to 112 CPU-s/GB and rewriting 68 to 77.

The default that came of this, against `--policy attach`, one after the other at a load average of 50 to 130. By then
malloc's arenas were limited (node-memory.md), and every replica that rewrites read back.

| | Attach | Default |
|---|---|---|
| CPU-s/GB | 87, 91, 96 | 89, 99, 102 |
| Node peak, MB | 175, 168, 167 | 133, 125, 129 |
| Nodes' CPU per client operation, ms | 3.9, 4.1, 4.3 | 2.6, 3.3, 3.2 |
| Client p99 afterwards, ms | 10.3, 5.9, 7.5 | 20.4, 6.1, 9.8 |
| That over the p99 after compaction | 0.76, 1.25, 1.55 | 1.15, 1.56, 1.12 |

We took the first table's latencies to mean that attaching misses the goal of 2. The second does not bear that out: on this
machine p99 follows the neighbours. Memory, disk and restart time differ in every run. No run had a client error or stall.

`after/large-files --scale 0.2`, which always attaches, gave 0.48, 1.93 and 1.02 for that ratio, and 1.01 for the disk.

## Where the two meet

The engine's `BenchmarkLoad` with other shapes: 100 MB in 20 shards, 4 at a time on 2 cores, values that do not compress,
read-back included. CPU-s, two runs each.

| File size | 5 kB | 16 kB | 32 kB | 64 kB | 128 kB | 256 kB |
|---|---|---|---|---|---|---|
| Attach | 1.67, 2.26 | 0.63, 0.75 | 0.44, 0.45 | 0.33, 0.35 | 0.41, 0.41 | 0.24, 0.26 |
| Rewrite | 0.98, 1.01 | 0.67, 0.82 | 0.56, 0.65 | 0.57, 0.67 | 0.66, 0.75 | 0.53, 0.58 |

## The choice

A shard is rewritten if its files average under 16 KiB and there are at least 32 of them. The count is a judgement: shards of one
tiny file cost five to seven times as much to rewrite (ingest.md), and a shard of 1 MiB of such files has 64 or more.
`--policy attach` never rewrites, nor does `classic`. `--policy rewrite` does up to 256 KiB.

The chaos runs' files were then too large for the rule (half the seeds now have tiny ones, see chaos.md), so we ran a build that rewrites every shard of two or more files. It passed
24 seeds and the end-to-end test of damaged files. The test of full disks crashed it: Pebble compares file systems before it
links a file, and the test's wrapper cannot be compared. The engine now hands Pebble a pointer, and that test passes.

One consequence was found by reading and not measured. A rewritten shard takes less space than the plan counted, as it would
after any compaction. One that was planned near 1 MiB may be measured as small later, and merged.
