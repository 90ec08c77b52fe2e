# Keeping writes from waiting for other shards' attaches

A node has one database for all its shards. Pebble publishes commits in order, so a put without a sync still waited for any ingest or excise ahead of it, and those sync the manifest.
It also waited for the syncs that start a new write-ahead log. With syncs of 2 s, [a shard did not serve for 13 s](../bugs/slow-leader-waits-for-attaches.md).

| Option | Verdict |
|---|---|
| Depose such a leader sooner | It ends an outage, but writes still wait on every busy disk, and where all disks are slow no leader is better. Kept only as a backstop |
| Hold attaches back while a slow node leads | A node with clients might never load, and drops and new logs would still hold writes up |
| Apply entries on a second goroutine | The replica could hand over, but its clients would wait as before |
| A database for each shard | Thousands of logs and memtables on a node |
| Buffer only while an ingest runs | It misses a new log, and a path that is rarely taken is rarely tested |
| Always buffer, and commit in the background at 64 KiB or on demand | Chosen |

Only the chosen design and the backstop were built. The buffer needs no new rule for crashes: a put was already not durable until `SyncData`, which now empties it first.
Writes keep their order and batches stay whole, so the database holds a prefix of each shard's writes, as before. Scans and views lay an indexed batch over the database, and Pebble merges the two.

A first draft had a view wait for the buffer. A backup's mark takes its view on the replica's goroutine, so that would have brought the wait back.

## What it gains and costs

`TestWritesDoNotWaitForAnotherLeasesAttach` blocks an attach in its manifest's sync, and writes and reads beside it. Chaos seed 500040 passed once afterwards, which shows little, since most of its earlier replays had no long gap.

`BenchmarkPut`, in µs, alternating on four busy cores:

| Value | Committed by the writer | Buffered |
|---|---|---|
| 100 B | 4.1, 8.4, 6.5 | 6.2, 7.5, 6.9 |
| 1 kB | 7.4, 12.6, 14.3 | 12.6, 15.0, 14.6 |
| 100 kB | 403, 331, 443 | **500, 410, 857** |

Each value is copied once more. A batch of over 1 MiB is not, and so still waits, as do writers that find 4 MiB waiting, and orders such as a split.
For those, the commands of one run now count together towards a stall on a slow disk. Writes to the log start the count again, or an ordinary round would depose a leader wherever all disks are slow.
