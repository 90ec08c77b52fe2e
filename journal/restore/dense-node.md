# A node that holds 720 GB

## Gets

With 22,000 attached files of 33 MB, a get read 556 KB, against 9 KB on a small node. There were three causes.

| Cause | Change |
|---|---|
| Pebble treats an attached file as remote, and reads the 512 KiB that end with any index that is not cached | A get marks its context, and the engine leaves the data blocks out of that read |
| A file had one index block of over 100 KB, so 22,000 of them fit in no cache | New files have 4 KiB index blocks under a small top level |
| The block cache had 32 MiB, and only 2,500 tables could be open. Opening one reads 32 KiB | The cache follows the data and the memory, and open tables the descriptor limit |

KB read for each get in `BenchmarkDense`, with a limit of 20,000 descriptors, so that 9,000 tables can be open in every row:

| Files | Cache | Data blocks left out | Uniform | Zipf |
|---|---|---|---|---|
| The first release's | 32 MiB | No | 546 | 431 |
| The same | 32 MiB | Yes | 108 | 82 |
| The same | 2 GB | No | 286 | 183 |
| The same | 2 GB | Yes | 67 | 43 |
| New | 2 GB | No | 40 | 20 |
| **New** | 2 GB | Yes | **34** | **20** |

So new files need little but the cache, once it is warm. Leaving the data blocks out is for old backups, and for the first get of each file after a start.
The p99 is 2.6 times that of a node with 32 files for uniform keys, and 3.6 times for Zipf, where the goal was 2. Most of the small node's data fits in its cache,
and a third of the dense node's time went to opening tables again, which a higher descriptor limit should end; that could not be run here.

What else was considered for the 512 KiB:

- **Warming the cache at start-up** reads 11 GB, or over three minutes of a 55 MiB/s disk, and the first release's indexes would still not fit.
- **Recognizing the read by its length and place alone** is nearly right. But a scan's read-ahead can have the same length and end at the same byte, perhaps
  once in 100,000 files, and would then report sound data as damaged. So only gets, which never read ahead, are marked, and they use an iterator because Pebble's `Get` takes no context.
  The first page of a scan of a cold file still reads 512 KiB.

A quarter of the memory as a fixed cache was rejected: background checks and backups fill any cache, so thirty small nodes on one machine would each keep a decompressed copy of all their data.

Only a change in Pebble would give a setting for that read, and a limit on open tables that leaves out those with no descriptor.

## Sizes

A leader measured a shard by reading all of it and compressing samples again, after any write. That read 256 MiB for one small put. With Zstandard it would also have made sizes jump by a third,
since a backup's files and the sample need not have the same compression.

A shard's stored size is now the bytes of its tables, plus its writes that are still in memory. For restored data that is exactly the plan's figure. A table that lies partly in the shard is measured from its index;
Pebble's own estimate is wrong there, because it looks an attached file's keys up with their prefix. On a 12 MB shard, sizing after one put reads under 2% of it; before, it read all.

| Other option | Why not |
|---|---|
| Read the old value on every write | A random disk read for each put, on every replica |
| The last scan plus the bytes written | Cannot tell an insert from an overwrite, and a delete has no size |
| Discount tombstones | Deletes of missing keys would shrink the figure by which disks are planned |

Metadata cannot see that deletes have left a shard small, and such a shard must merge. So a shard is also read, up to 4 MiB of pairs, if it takes under 4 MiB or if half of its oldest records may have been replaced.
One that loses a few huge values among many tiny ones stays large until a compaction, as it does on disk. A split still reads its shard to choose the key.

The first version wrote every snapshot with Zstandard. A moved replica of snappy data was then 40% smaller than its peers, the shard's size changed with its leader, and a test found a shard under 1 MiB after a job had succeeded.
Snapshots now keep snappy data as it is.

## A backup's bookkeeping

Files of at most 8 MiB made 36 TB into 4.5 million, and the leading coordinator held each entry as a message, again as a manifest entry, and its name in the store's listing: 6 GB.
Files are now about 32 MiB, dividing each shard evenly so that none ends in a sliver. Entries go to a file on the coordinator's disk as pieces finish, and are streamed from there into the manifest.
The check against the listing keeps eight bytes a file, since a writer numbers its files. With invented files, 140,000 shards make 1.12 million, with 130 MB live and a peak of 310 MB; what remains is per shard.
The listing now follows the writing of the pages instead of running beside it, which costs the few seconds that they take.
