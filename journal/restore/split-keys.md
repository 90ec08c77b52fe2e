# Split keys

## Problem

Most tables are tiny and a few are huge. Cutting at table ends floods the cluster with small shards (P4). Cutting every
256 MiB leaves a 2 GB backup with 8 shards for 30 nodes, so most links idle (P5). And the cuts have to come from a stream
of up to 10 million file entries.

## What other systems do

| System | Rule |
|---|---|
| TiDB BR | Packs file ranges across tables in id order, to the region size in logical bytes and to 1,536 files. Earlier versions also split at every table's ends, which left two empty regions a table |
| CockroachDB | Streams file start keys into spans of about 384 MiB and at most 200 files |
| ScyllaDB's tablet restore, YugabyteDB | Keep the source's tablets, so they choose nothing |

The first two use a fixed size whatever the cluster, and close a shard when it is full, so the last one is whatever is left.

## Options measured

On the heavy-tailed model in internal/plan/backup_test.go, seed 7. Cells give shards / small shards / most files in a shard.
The first two rules were throwaway test code.

| Rule | 2 GB, 2,000 tables, 30 nodes | 6 GB, 1.1 million files, 150 nodes | 36 TB, 150 nodes |
|---|---|---|---|
| Fill to 256 MiB, and cut at table ends | 2,002 / 1,871 / 835 | 64,008 / 63,723 / 30,981 | 206,196 / 14 / 27 |
| Fill to 256 MiB across tables | 8 / 0 / 1,919 | 23 / 0 / 85,546 | 150,076 / 0 / 46 |
| **Chosen** | 359 / 0 / 309 | 1,991 / 0 / 3,255 | 153,076 / 0 / 207 |

## The design

- **Size follows the cluster:** total bytes over 32 replicas a node, between 1 MiB and 256 MiB. An explicit size is an upper
  bound. It shrinks only to four shards a node, the count from which leaders always fit within 1.25.
- **Totals come before files.** The manifest lists each table's totals first, so the cutter knows what is left at every file.
  It aims at the remaining weight over the remaining shards, and cuts only if both sides are large enough. No remainder ever
  needs joining, and no file entry is kept. The same cutter packs whole tables.
- **Weight** is stored bytes plus 1/4,096 of a shard for each file and each table. A fixed cost per file was rejected on
  paper: 64 KiB suits 256 MiB shards, but would drive every shard of a small backup down to the 1 MiB floor.
- **Order:** `--first` tables, whole tables by rising size, then tables that span shards. Sorting by size puts most tables in
  the first few shards, so most become usable early. Among the first tables, whole ones come last, so that a tiny one can
  share a shard with the tiny tables after it.
- **Awkward counts are merged down.** Five shards on four nodes give one node 1.6 times the mean of leaders, and no
  placement can help. Under four shards a node, the lightest neighbours are merged to the next count that fits.
- **A split key is the shortest prefix** that separates two files, since keys can be 64 KiB and bounds live in the catalog.

## What it cannot do

A table that spans shards shares none, which keeps the handling of a damaged file local to one table. So tiny tables that
total under 1 MiB need a whole table to join. The smallest cut table is kept whole for that, unless it is over the size bound
(and over 64 MiB), or its pieces are what gives the nodes leaders. Then the plan has one small shard, and says so.

The 1 MiB floor beats the weights. With 64,000 tables in 100 MB on 12 nodes, one shard reached 7.2 MiB stored, since a tiny
file is mostly framing and a shard also needs 1 MiB of keys and values.

## Cost

`longshore plan --zones 3` on manifests from `lab gen --manifest-only`, read from RAM, on 32 shared cores under a load average
of 12 to 42. Four runs each, split and scatter together:

| Manifest | Shards | Small | Wall time | CPU | Peak memory |
|---|---|---|---|---|---|
| 36 TB, 64,000 tables, 1.1 million files, 150 nodes | 147,827 | 0 | 1.6 to 2.2 s | 4.5 to 5.0 s | 303 to 404 MB |
| 300 TB, 1,000,000 tables, 10 million files, 1,000 nodes | 1,226,857 | 0 | 8.1 to 10.9 s | 33 to 34 s | 1.30 to 1.45 GB |

The coordinator also needs each shard's file entries later. Holding them costs memory per file, and reading the store again
for each shard costs requests when those are scarcest. So the same pass writes them to an unsynced local spool, front-coded in
blocks of up to 256 with a CRC each, and keeps 24 bytes a block in memory. Without the CRC, a damaged spool would be reported
as a damaged backup.
