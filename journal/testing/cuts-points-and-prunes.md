# An independent test of cuts, points and prunes

The tester had not written the code. It read the [new cut](../cluster/a-cut-that-wakes-nobody.md), the reuse of untouched files, fingerprints and pruning, and then ran real processes on four busy cores.

## Promises, and what was run

| Promise | Test | Result |
|---|---|---|
| A backup or point is one cut, has every write acknowledged before it, and has no part of a batch | Eight clients recorded puts, deletes, conditional writes, batches and bulk writes on six nodes. Tables were created, renamed and dropped beside a point every second, single and full points, plain backups and prunes. Processes were killed, stopped, paused and cut off, nodes got empty or old disks, and the store restarted. For each backup, a checker sought one moment that fits every pair and name | 454 points and 47 backups in four runs fitted, with 517,000 acknowledged writes. With the gate's mark taken out, the checker flagged 8 backups in 20 s |
| A point restores exactly, with each `--ready-copies` | 65 restores of some tables during those faults. The restored tables were then written and backed up too | No wrong pair |
| A point follows tables, whatever was renamed, replaced or moved | 39 rounds of swapped names, recreated tables, `--replace`, long keys, drains, emptied nodes and failovers. The next point was restored and compared with `export` | All equal |
| Damage is found, and never served | 54 flipped, cut, zeroed or swapped objects, in a plain and an encrypted repository | `inspect --check`, `--verify-only` and `restore` all refused 33. All accepted the other 21, whose restores were exact; older points' objects were among the targets |
| A node's damaged copy does not reach a backup | Six times, bytes of one node's untouched files were overwritten before a backup and a point | All sound. It was not checked that the damaged node was asked to copy |
| A backup is valid | A restore of a backup with bounds that are too wide, and a backup of that | **Failed** |
| A point is dated at its backup point | The time from a point's last fitting moment to its date | **Failed** |
| A prune may run beside backups | A point every second, and a prune whose requests take 400 ms | **Failed** |

## Findings

**A point was dated when its cut's checks ended.** The coordinator sent the cut's age, and the catalog never read it. Points lacked writes that were acknowledged up to 3.0 s before their time.
The catalog now subtracts the age, and the same faults gave 2 ms. The job's `cut` phase now ends at that time too. The lab counts `point_seconds` and a point's age from it, so earlier figures leave the checks out.

**A backup repeated a restored file's wrong bounds.** A restore accepts an entry whose bounds are wider than its file's keys, as another program may write. Since untouched files were no longer decoded,
the cluster's own backup had the same entries, and `inspect --check` called every such file damaged. It still restored. A backup now reads each file's first and last record, and writes the pairs anew if they differ from the entry.
That takes 0.2 ms a file, against 2.3 ms to decode one of 256 KiB: about 0.75 CPU-s/GB at that size, and less in proportion for larger files. Checking during the restore would have put this cost on the main job.

**A prune never ended beside a standing backup** once listing the points and holds took about one interval, because it waited for two equal listings. It now waits for two that it has read whole, with no point gone in between.
The test's prune, which had not ended after 50 s, took 10 s. Neither rule sees a point that is both stored and deleted by another prune between two listings; that matters only if a job
also takes a hold on it just as it is deleted, and the same has happened to its parent. The old rule would more often have gone on by chance. [A third rule](../restore/prunes-that-race.md) has closed that gap.

**A job could miss a root that only holds still had.** It read the first hold on its point, which might be another job's and just released, and then found no backup.
The repository's race test met this in one of five runs under load. A job now tries each such hold.

## The tests that the new cut replaced

Of six bugs planted in the node's steps, their unit tests caught four. They missed a leader that does not look again after confirming, and one whose shard no longer covers the piece. Both now have a story.
The benchmark `layers/after` kept its limits, and now compares restores and reads in turn.

## Not run

- Network delay, which the kernel could not add. So holds overlapped well, apart from pauses and load.
- The 0.75 s limit on held writes: the record cannot tell a hold from a fault's own wait.
- More than 9 nodes or some tens of shards. Splits and merges were provoked but not counted.
- `backups copy`, mirrors, `--as-of`, take-overs, forced recoveries, full disks, power cuts, Google's and Azure's stores.
