# The CPU of bulk writes, backups of written data, and multi-gets

## The problem

`load` took about four times the CPU that its steps need, and a standby's patches and rollbacks use its path. A backup of written data used one core for each shard.
Two fixes had made multi-gets and full points slower. [Performance](../testing/every-row.md#loads-and-backups-of-written-data) has the results.

The data is Debian's `Contents`, and its `Packages` 16 times: 8.3 million pairs, 1.44 GB. Some runs used a third of it. The machine was busy, and one build's runs differ by up to a fifth.
So a gain under a tenth is given as its share of a profile, and was not timed alone.

## Loads

A sum of the profile's irreducible parts gives about 25 CPU-s/GB: for each replica 4.5 to build a table, 1.2 to log and 0.7 for TLS, and 5 in the command. No part of the profile was over a quarter.

| Change | Gain |
|---|---|
| Decoding in place, allocating in blocks, reusing the command's chunks, and noting no bulk put among the recently written keys | Together 74 to 62 CPU-s/GB. The collector fell from 7.4 to 4.8% of the nodes, decoding requests from 3.6 to 1.2%, and that noting from 2.2% to nothing |
| The leader compresses a bulk entry with S2 | 57.7 and 64.6 to 53.1 and 55.4, and 42% fewer bytes to disks and sockets. Compressing costs 3.5% of the nodes, and expanding 5% |
| Tables are written 64 KiB at a time, not twice for each block | 38.2 to 36.8, in one run each |
| Choosing a split reads only the start of each half | Half of 7%, by the profile |
| Entries are expanded into reused memory | About 2%, by the profile |
| The write buffer builds its tree only for a reader | 5.7% of a shuffled load into 14 shards, by the profile |

**A compressed entry would have slipped past every limit.** Followers set room aside by an entry's length, and logs, caches and messages are bounded by it. So the first bytes of an entry tell its full size, and replication counts that everywhere.
Only the Raft library's own limits see the short size. A follower that catches up may thus apply up to 64 messages of 1 MiB in one run, where it was 4 MiB. Single values are not compressed.

| Not kept | Why |
|---|---|
| MinLZ at flushes, again | 7.0% of the profile, for Snappy's 7.8 |
| Compressing on the link alone | Not built. It needs no new format, but saves no writing, and must compress for each follower or keep the result |
| Ingesting sorted batches as tables | Not built. It would save up to 45% of the nodes' CPU, but only for sorted keys, and each 1 MiB would cost syncs of a file and the manifest |

**What is left:** flushes 29% of the nodes, memtables 10%, the scheduler 8%, compression of entries 8%, and write-ahead logs 5%. The command is a sixth of the whole.
A shuffled load into 14 restored shards costs over three times a sorted one: 152 and 153 CPU-s/GB, against the fifth release's 210 and 190 beside it. Compactions take 22% of that, and inserts into the memtable 17%.

## Backups

A piece is now divided by the tables' indexes, between key groups, and each part has a writer of its own. Pieces with earlier entries or mostly untouched files are not divided.
With one part for each two cores, a backup on six took 185 to 272 MB/s and left cores idle, since small pairs cost twice as much for each byte. With four parts for each core, taking turns, it filled four cores.

The work is about 9 CPU-s/GB, 40% of it Zstandard, so six cores allow 660 MB/s. With two shards on three nodes, both builds wrote up to 38% more than the backup's size.
An idle node takes a piece over and begins it again, up to twice. It takes the stored bytes a second for the node's speed, but they depend as much on the pairs.

We tried moving a node's only copy only to a node that seems three times as fast ([the patch](far-faster-node.patch)). **It gained nothing on real processes, and slowed a backup with a slow node, so it was taken out again.**

| | Before | After |
|---|---|---|
| The board's model: two pieces, one 2.5 times slower to store | 4 copies | 2 |
| The same model with one piece a node, and one node at half speed: time over the links', on 3, 6 and 30 nodes | 1.50, 1.94, 2.11 | 1.78, 2.07, 2.23 |
| Its other 42 mixes of nodes, pieces and speeds | | Unchanged |
| Real processes: a shard mostly of random values beside one of file paths. Bytes written beyond the backup's size, three runs | 9, 10, 9% | 13, 11, 11% |

The guess that pieces differ by less than three times was wrong for that last pair, and was tested on real processes only after the change was made. A wider margin would leave pieces on nodes that are really slow.
A cure needs nodes to report whether a copy waits for its link or computes. This is a known issue, with a marked test.

## Small calls

YCSB A costs about 100 µs a call on the leader, 35 on each follower and 60 in the client. On a disk, about two fifths of the nodes' share is the kernel and the scheduler. **It is no faster than in the fifth release.**
Nor is it slower. In eight later runs of the two side by side on the same four busy cores, the nodes used 1 to 10% less CPU a call, and the rate was 0.99 to 1.20 times the release's.
YCSB C cost them 4 to 9% more in the four calmer runs, at 0.96 to 1.00 times the rate, and from 7% less to 19% more in the others. In a profile, finding where to split a busy shard and checking the cluster's name took about 1% each.

| Option | Result |
|---|---|
| A round's small proposals go to Raft together, so each follower gets one message | Kept. 3 and 9% less CPU in the nodes, in two runs side by side on a disk |
| Yielding before each round, and before each frame | 2% or less |
| One round of writes and one of reads in flight ([patch](write-path-one-round.patch)) | 5% less CPU in the nodes for each unit in the client, and no more calls a second. It would add half a round trip to each call |
| The caller gathers waiting calls into `GetMany` and `WriteMany` | 10,500, 9,100 and 9,900 calls a second, against 8,600, 4,900 and 6,900 in turn. Not built into the client: nodes take such writes for a load and split no shard for them, and calls would share deadlines and failures |

The wrong guess was that rounds were too small. They already held about six writes, and the cost is that of each gRPC call.

## Multi-gets

[The fix](../bugs/multi-get-reads-ahead.md) gave each key a clone of the iterator, since marked reads are safe only for one seek. Now the mark can be made void. After 16 keys in a row that read no attached file, the last clone goes on unmarked, until a key does read one.
So at most one key in 17 pays for an unmarked read, and a cold multi-get never does. Keys and values are also allocated in blocks.

| ms, three runs in turn | Fourth release | Fifth | Now |
|---|---|---|---|
| 1,000 keys | 8.5, 8.2, 8.4 | 14.4, 17.0, 15.9 | 8.2, 7.5, 8.6 |
| 5,000 through a node | 25.2, 28.4, 29.6 | 43.7, 38.6, 42.9 | 30.7, 28.8, 27.5 |

## Full points

**They are no cheaper.** `layers/backup --scale 0.1` gives 19.8, 18.4 and 18.2 CPU-s/GB, for the fifth release's 18.7, 17.5 and 19.3 and the fourth's 10.1, 10.7 and 10.3.
The format needs two passes of SHA-256. For a pair of 216 bytes, the digest takes 160 ns and the salted hash 238, of which about 340 is the processor's own instructions. That alone is 3.2 CPU-s for each stored GB.

| Option | Verdict |
|---|---|
| Digesting 4 KiB at a time | Kept: 160 to 139 ns |
| No salted hashes for an untouched file whose pairs are too small for a list | Kept, and not measured. The lab's pairs are larger |
| A changed file is digested once, not twice | Kept: 9% of a comparison's profile, which the runs' noise hides |
| Padding the message by hand | 238 to 208 ns, but it reads the hash's private state |
| Sixteen messages at once with AVX-512 | Not built. It needs our own assembly |
| A fast keyed hash | The salt is public to a reader of the repository, who could then forge |
| No hash lists until a file changes | The next point would download each changed file |
