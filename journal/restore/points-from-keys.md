# Recovery points from changed keys

## The problem

[A point every minute](a-point-every-minute.md) held only for a nearly idle cluster. A standing backup read every file that had taken a write, twice.
With 1.3 GB in 40 files, 65 scattered writes a point cost 9 s and 2.4 GB of reads. The target is 36 TB and 30,000 scattered writes a second, where every file is written in every minute, and a point would take 69 minutes.

## Knowing the keys

These figures are from prototypes, in single runs.

| Option | Verdict |
|---|---|
| A durable record beside each write | It raised a write from 7 to 12 µs, and a restart still loses the old values |
| The Raft log | It lacks old values, and is trimmed early |
| Pebble's upper levels | Compactions drop tombstones |
| Reading the old value with each write | A read from the disk on all three replicas, in the write's path |
| **A set of keys in memory, and a view from the last point** | No measurable time. With 754 GB attached, a node's 12,000 keys took 1.5 to 2.1 reads each, or 4.4 with cold files |

A restore checks totals, so a point needs the size and hash of each pair that a change replaces. That is what the old view is for.

The keys are noted in `Lease.Write`, and `Lease.exclusively` closes every baseline. Those are the only two ways in which a lease's pairs change, so no caller can forget either.
The first plan kept notes by node, through splits and merges. But a split divides files and slices too, and the comparison that deals with those was there already. So a reshaped shard is compared once.

That plan also had an idle replica drop its view, and take another before its next write. Views from all over an interval then keep every memtable of that interval, without bound during a long point.
So all views are taken at the cut, and an unwritten one is taken again at each point if the tables have changed.

**Which point a baseline belongs to** was the subtle part. A follower that missed one cut still has a good view and all its keys, but from the point before, and its changes would count twice.
Neither log indexes nor membership survive a forced recovery as proof. So every node hears of all the shards in each cut, about a byte each, and carries a baseline on only if its shard was left out.
The catalog has the newest point's cut, so a restarted leader needs nothing else.

## Storing them

| Option | Verdict |
|---|---|
| A list for each changed file, as before | 887,000 entries change in a point: 485 MB of manifest and 267 CPU-seconds of the leader |
| Segments in blocks that span shards, and a mark in each file entry of the last point that it includes | The first plan. A block's bounds overlap those of 150 others, so a shard takes 9,000 requests, or each node a cache of all segments, beside the loader's own downloads. Tables with no file, and emptied files, need rules for whose mark counts |
| **A slice for each table in each shard, with its own digest, and a bit in the root once it is folded** | The loader fetches a slice like a change list, with its mirrors, peers and proofs of damage. File entries know nothing of slices. Each slice's sum is in the manifest, so a lost or repeated one is refused before anything loads, and a comparison can drop slices unread, which also heals a lost segment. It costs a digest for each shard and point |

| Who folds | Verdict |
|---|---|
| One node, from the store alone, beside the points | It needs a hold of its own, and a rule for adopting entries that a point has rewritten meanwhile |
| The rolling comparison | One mechanism less. But at a tenth of the disks' time a round takes 690 points, and a restore 150 million more requests |
| **The node that stores the shard's keys, within the point** | It has the view for files that must be written anew. A shard goes to the same node at every point, so its slices lie side by side with its neighbours', and share requests |

A fold takes the oldest slices, a sixtieth of the ranges a point. That needs no cursor, so a new leader goes on where the old one was.
A fold whose totals are not those of its changes is not trusted: the shard is compared in the same point.

The audit is an ordinary comparison of a shard whose keys are known. Its totals then show whether a write was missed. It goes through idle shards too, so it also checks the evidence on which those are left out.

A single backup beside a standing one could have used the same baselines. It would still have read the whole manifest and cut every shard, and its point would have cost the standing job its parent. So it asks that job for a point, and records it as its own.

## What went wrong

A list that passed its limit returned its half-made entry together with the error that asks for new files, and the caller kept the entry. The model test of `increment` and every seed of the simulation found it at once.

A single backup that waited for the standing job's point still counted as not yet cut, so a second command could join it and get a point that lacked its writes. Reading the code found that. The job now begins an attempt first.

An independent test found that a purge, as slices, was restored as a flood of empty shards, since a plan goes by the files. A shard that shrinks by a quarter is now compared. It also found that a single backup had lost its search for every object, that no point looked for old segments, and that a fold replaced damaged slices in silence.
Listing 36 TB takes minutes, which a frozen cluster cannot wait for. At first `freeze` had it done beforehand. Now a point that somebody waits for finds a thousand of its older objects, which is all of a small one's, and the rolling share finds the rest.

## At the target's density and count of shards

These are single runs, on a machine with a load average over 100 unless it says otherwise. With capped disks, a node's lookups took 312 MB, as each key costs a block of 32 KiB. That is 5.4 s of the disk, and a steady point took 8 to 9 s.
An audit adds 4.5 s at the target, and the leader about 6.

| Change | Gain |
|---|---|
| The node that will store a shard reads its old values into the cache in the 20 s before the point is due | A steady point took 2.3 s, from 8.5, with the same share of the disk. After a restart it takes 6 to 10 s, since other nodes stand in. Those runs had 14 and 36 GB a node, and did not cap writes. With that cap and 14 GB, at a load average near 300, it took 7 s; the smaller cache may also limit what is read ahead |
| The leader applies slices while an audit runs | Not measured alone |
| A waiting job reads its manifest, files and slices side by side. It had done that within a point, after each new leader and about every 100 points | Not measured alone |
| Written shards in key order, many pieces in a message, slices' descriptions in memory, tables encoded side by side, and no pieces planned at submission | With 22,200 shards, the leader's CPU fell from 3.5 to 2.7 s, and that of the job's own goroutine from 1.06 to 0.67 |

Keeping the old pair's totals with each noted key would not save the read. An iterator reads a block from every level, so the new value's lookup reads the same block.

Before the last of these, 148,000 written shards took 14 to 16.5 s on 32 quiet cores, which also ran the 150 nodes' 150 CPU-seconds.
The leader still handles every written shard: it pins, checks and lists each. Only a cut that nodes plan themselves, and slice pages that they write, would make that cost by the node.

## Results

`TestEveryPointHasWhatClientsWroteUnderFaults` reads every point, and compares it with what the clients had written. [Performance](../testing/every-row.md#recovery-points) has the figures.

The manifest misses its goal at the target: 18 MB a point, against 15. A slice's line takes 69 bytes, 40 of them hashes, and no level of Zstandard did better.
Folding a 120th would give 14 MB, and double the slices that a restore fetches and its leader holds. Restores matter more, so the share stays.

Not built: keeping a baseline through a split or a drop, each of which costs its shards one comparison.
