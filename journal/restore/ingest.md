# Getting backup files into the storage engine

## The problem

A restore gives each table a new id, and the id begins every key. Backup files must reach three replicas' engines at
hundreds of MB/s, in shapes from 32 MB files to a million files of a few KB, and up to 2,800 tiny shards per node with
150 nodes on one disk. A late or repeated load must never touch later client writes.

## What other systems do

From their source and documentation; none was run here.

| System | Ingest |
|---|---|
| TiDB BR | Every replica downloads each file and rewrites its keys for the new id. Raft then carries one ingest command, once the slowest replica is ready |
| CockroachDB RESTORE | One node merges the files, rewrites each key and sends 16 MiB SSTs through Raft. Those under 400 KiB become plain writes |
| CockroachDB online restore | Links the remote files into Pebble with a synthetic prefix, serves at once, and downloads later |
| FoundationDB bulk load | Each storage server downloads and ingests whole files, after clearing and compacting the range. A file across a shard's edge is replayed key by key |
| ScyllaDB, tablet-aware | Each replica downloads and attaches its own files |

Longshore uses the Pebble mechanism of online restore, but points it at a local file, the pack.

## Three ways, tried before the design

Four cores, ext4, warm cache, 200 B values, medians of three, without read-back.

| Way | 60 files of 34 MB | 22,000 files of 8.6 KB |
|---|---|---|
| Rewrite the keys | 10.6 CPU-s/GB | 2.7 CPU-s, 264 syncs |
| Ingest each file as a local file | 1.3 CPU-s/GB | 14.0 CPU-s, 22,176 syncs |
| One pack per shard, attached with a synthetic prefix | 1.3 CPU-s/GB | 2.3 CPU-s, 354 syncs |

The pack is `Attach`. Rewriting stayed as `AttachCopy`, for shards of tiny files (packs-or-rewrite.md).

## The engine as built

`GOMAXPROCS=4 go test ./internal/storage/engine -run '^$' -bench Load -benchtime 1x` writes the pack, attaches it and reads
everything back. The figures are the range of three runs on a shared 32-core EPYC VM whose load average reached 72, so
wall times are left out. The values do not compress, which flatters rewriting.

| Shape | `Attach`: CPU-s | syncs per shard | `AttachCopy`: CPU-s | syncs per shard |
|---|---|---|---|---|
| 2,800 shards of 5 KB, 64 at a time | 1.1 to 1.2 | 0.18 to 0.19 | 5.5 to 8.1 | 1.1 |
| 88 shards of 250 files of 5 KB, 4 at a time | 3.3 to 3.7 | 3.8 to 3.9 | 2.2 to 2.4 | 2.5 to 2.6 |
| 16 files of 31 MB, 4 at a time | 1.2 to 1.9 | 2.7 to 3.8 | 3.1 to 3.2 | 2.0 |

Single runs: an idle engine adds under 1 MB of heap and used 0.3 ms of CPU in 5 s. With 22,000 files attached and read
back, the process peaked at 130 MB with 117 descriptors. It reopened in 0.24 s, then spent 1 CPU-s on table statistics.

### Sharing syncs

An attach needs four syncs: the pack, its directory, Pebble's catalog and its MANIFEST. `IngestAndExcise` takes one span,
so it cannot serve two shards. But a lease that is claimed after the start-up sweep is known to be empty and needs no
excise, so loads into such leases go together in one `IngestExternalFiles`. Only a repeat pays for the excise.

That was expected to settle tiny shards, and did not: 2,800 of them, 64 at a time, took 18.7 and 35.6 CPU-s in two runs,
with 2.4 and 3.4 syncs each. The profile had 89% of it in `openat`. Creating a file cost 1 ms on this file system, and 64
threads at once multiplied the CPU, which we put down to spinning on the directory's lock. Now packs of up to 256 KiB
share a file of up to 4 MiB and sync it together, and files are created one at a time, which gave 0.8 CPU-s before the checks below. One at a time, tiny
shards still take three syncs each, so the loader has to run many at once.

### The block cache

Pebble v2.1.7 has no iterator option that bypasses the cache, and reading the files directly would not prove what the
engine shows. Its CLOCK-Pro cache turned out to be enough: after a 200 MB read-back through the 32 MB cache, reading a
hot 8 MB again had no misses.

### Giving space back

One live file keeps its whole pack, and what is left of an excised local table keeps that table. Pebble's `Download`
handles only the first, at about four syncs per file. Punching holes would bypass the file system seam, and frees only
whole files. So one mechanism serves both: two seconds after a removal, the live pairs of any file that is at least half
dead are rewritten, 8 MiB at a time. A lease's writers wait for each step, and its readers for the swap that ends it (see chaos.md). A pass over 22,000 files
took 42 ms. Up to half of a file can stay dead for good.

## What Pebble does with damage

| Found by | Pebble | The engine |
|---|---|---|
| Cutting, flipping or removing each file of a closed engine in turn | In 17 cases it opened without synced data and without an error, taking damage in the last write-ahead log or the MANIFEST for a torn write | Notes each sync's length and CRC in the log database, and checks them at start. On a mismatch the disk is set aside |
| Failing each write of a start-up with a full disk | Spun on a failing flush (2.9 million goroutines in 80 s), and treats a failed MANIFEST write as fatal | Pauses 50 ms after a background error. Log and MANIFEST writes wait for room |
| Removing a pack | Retries the file's statistics for ever, on 1.3 cores | The same pause: 1.4% of a core with 22,000 files missing. The retries are also how the owner hears of it |
| Reading its source | Panics on a sound table with another key schema, on its own goroutine, so at every start | Opens each file before attaching it. Tiny files went from 2.6 to 2.8 CPU-s to the figure above, on a busier machine |
| Reading its source, after 3 of 1,500 model seeds showed that `Excise` fails on a span that ends at an attached file's last key | Cuts a table that lies across an excised span by seeking to its edge, and takes a read error there for "no keys". In a test, one flipped byte made releasing one shard empty its neighbour | Always uses `IngestAndExcise`, which has no such failure, and first reads both edges itself. 2,500 seeds pass. The suite's 24 had never met the case |
| Deleting a pack under a real node | Goes on reporting files after they are excised, which broke the replica's next two replacements | Tells only leases that still use the file |

The first guard against lost writes compared sequence numbers, and was wrong: a later ingest raises the number past a
lost log tail, and a lost MANIFEST record was not covered at all. The log database's own tail has no such guard. Losing
it is a rolled-back disk, which replication has to survive anyway.

A failed sync of a log or MANIFEST still stops the process, since the kernel may have dropped the pages.
