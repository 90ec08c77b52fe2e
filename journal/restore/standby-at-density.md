# Points and standbys at full density

## The problem

Every figure for a standby came from nodes with at most 11.5 GB, and the target has 720. Following took 34% of a disk's time, for a goal of 15%.

Nothing in the design of the lab kept it from that density. It took CPU time: a thin restore costs 3 to 8 CPU-seconds for each GB of each copy, and a standby's row makes six copies and a full point.
`--nodes 3` halves that, and leaves each node its data and its writes. One wait for a first point was also too short.

## Where a standby's disk went

The thin disk counted its traffic by the kind of file, with 5.8 GB a node. These are MB in a minute.

| Traffic | Before | Change | After |
|---|---|---|---|
| The background check | 565 | It rests between files, and not only after a pass. A file is checked as often as before | 55 |
| Restored files, for the read-back of a patch | About 200 | A get for each key stops at the newest level. The multi-get had read a block from every level | 0 |
| The same, for the old values of deletes | About 90 | | 90 |
| Logs, flushes and compactions | About 300 | | 300 |
| The rolling read-back | Four shards in a step | One for each three nodes, if they are large | |

Together that gave 14.3%, from 36.4. The changes were not run apart: the table has their parts.
The figure is of the first minutes. Over days, uniform writes reach the deeper levels, and their compactions will cost a standby what they cost its source. That has not been measured.

## The outage grew with the data

At 180 GB a node a planned move took 18.0 s, against 6.2 s at 23 GB. Nodes had read the written keys' old values into the cache, in the 20 s before a point was due.
But the points of a `freeze` are not due. The first took 26 s beside the clients, probably because cold files need several reads a key, and the last then had 32 s of writes to look up.
A point that was due had also begun just before the backup's command, which waited for a second one, and the standby applied both.

| Option | Verdict |
|---|---|
| Have `freeze` add points until one is short | It converges only if a second's writes take well under a second to look up. Beside clients they took 0.9 |
| Read ahead into the cache all the time | A minute's blocks take half of the target's cache, and clients' reads evict them |
| Keep new values with the noted keys | Memory without bound for large values |
| **Keep each key's old totals, and take its new value from the newest level** | Chosen |

[The first design](points-from-keys.md) had dismissed the totals, because the later view's iterator reads the same block. But the live data need no iterator.
A key that the later view's own notes lack is still as that view has it, and a note comes before its write, so a look after the get settles it. Equal totals prove nothing, and then both values are read.

A frozen cluster's backup now also takes a point that is under way.

With both, the move took 5.6 s at 45 GB a node and 6.2 s at 180. The slowest point of `points/scattered` at 180 GB fell from 34 s to 5.7. The two changes were not run apart.
One run from before them had 720 GB a node. Its move took 9.4 s, but in the next minute the clients' p99 was 2.3 s, against 0.7, and two requests failed.
Probably the standby had opened few of its 22,000 files, so that its capped disks could not keep up. That is untraced. Having a standby open its files while it waits is the next thing to try.

## A thousand points

In the simulation, the bytes on the network doubled over 1,000 points. A standby listed all points and history entries at each look, up to 1,000 of each, and a standing backup at each point.
Both now keep their place from 128 objects on. The heap also seemed to leak 340 kB a point, but that was the simulated disks, and two of the coordinators' caches on the way to their bounds.

## The bounds at a promotion

| Option | Verdict |
|---|---|
| Wait 10 s at most, as at first | It promises nothing |
| A restore's rule: no end until the bounds hold | With a node just added or lost, that is hours, and scripts send clients over only when the command ends |
| **No limit while the balancer gets on and every node is there. Otherwise name the bound that is not met** | Chosen |

The test for it showed that the first rule had not waited for emptied shards at all: they were measured only 2 to 60 s after the patch. A patch that deletes a quarter of a shard now voids its sizes, as a drop does.

## A single backup's search for objects

Beside a standing backup it had come to look for a thousand objects, where the release promised all. It lists the repository again, after the point is stored, so that the standing job goes on.
With 44,400 objects that added about 7 s. Listing 32 ranges at once made it about 2 s. A frozen cluster kept the sample, until [the search moved ahead of the freeze](searching-ahead-of-a-freeze.md).

## What stands in the way

The leader still pays for each written shard. With 44,400 of them its job's goroutine took 1.25 CPU-seconds, and 0.85 after sorting, presizing and smaller messages. No function has over a sixth of that.
The rest of a last point is about 2.5 s of round trips to the store, and 0.6 CPU-seconds of each node. Only nodes that plan their own cut, and write their own slice pages, would remove the leader's part.

The manifest stays at 18 MB a point. Packing a slice's numbers and digests would save about 1.3 MB by our count. Folding a 120th gives 14 MB, but doubles what a new leader must read before its first point, and what a restore fetches.

At 720 GB a point took 22% of a disk, for a goal of 15%: about 36,000 reads for a minute's 12,000 writes. We take most of those for index blocks and files that are not open, and have not traced it.
A node that stands in after a restart has read nothing ahead, and its point took 26 s. Reading ahead on a second replica would double the disks' share.
