# A recovery point every minute

This continues [the entry on recovery points](recovery-points.md). [Performance](../testing/every-row.md#recovery-points) has the latest figures.

**The problem.** A point cost all shards in five places, which no job can repeat each minute at 140,000 shards.

| Place | Before | Now |
|---|---|---|
| The cut | Armed, held and marked every shard, and walked every table | Only shards that were written or whose records changed, and tables whose records changed |
| Nodes' reading | One call for each piece, which scanned it all | Only those pieces, and in them only the files that a write fell in |
| The leader | Read the parent's manifest, and encoded every page | Keeps the entries in a spool, and looks up and replaces the changed ones |
| The last check | Listed all of `data/` | Finds the new objects, and 1/1,440 of the rest |
| Pages | About 72% would change with 1% of the shards, by arithmetic | Earlier pages, with edits |

## Which shards

A lost "changed" mark would drop writes from every later point, and the read-back could not notice. So there are no marks to clear. A shard is left out only on
positive evidence, and anything unknown means that it is cut. `backupjob/changes.go` states the rule.

| Option | Outcome |
|---|---|
| A majority of each idle shard's voters say that their logs have nothing new | Not built. It would spare an absent node's shards, but costs a question about every replica, and touches replication |
| Each node keeps a set of dirty shards, which a point clears | Rejected by the model: clearing at the question or at the commit loses writes |
| Nodes list shard ids | Not built. A shard that absorbs a clean neighbour during the cut would hide the neighbour's writes under its own id |
| The first design: shut clean shards' gates at the question, and void the try if more are dirty at the mark | Not built. Writes would wait while all the changed shards are armed |
| **An append-only list of written spans in each node's memory, read from a position; the catalog records its own changes** | Chosen. A restart or an overflow makes the position unknown. A failed try uses nothing up |

Shards that are first written during the cut are added to it, in rounds, while one gate holds all of a node's writes. The last round holds nothing new, so its lists are read after
every hold. Replication did not change.

The model (`internal/replication/model/changed_cut.pml`) has one shard on three nodes, with restarts, silence, moves, `recover --shard`, late applies and lost copies. It holds with one write and two faults, and with two writes and one fault
(14 million states), and catches seven planted bugs. Two writes with three faults did not finish in 16 GB. Splits and merges appear only as changes of the record, and tables not at all.
Two of those bugs were also planted in the code. Without the later lists, the rising-numbers test failed three runs of three. With a restarted node believed as well, the seeded test restored an old value.

## Shards that only moved

On [150 machines](../scale/real-machines-third-time.md#the-same-machines-with-140000-small-shards), three points read 13,106, 4,706 and 8,126 shards, with 1,400 written. The leader's log showed that all nodes had vouched,
and that 11,788, 3,338 and 6,815 records had changed. It does not say which fields, but the balancer was at work. A move made a point read its shard for two reasons: the record changed, and the new member listed its snapshot as a write.

Neither is needed. Some member applies each write first, and lists it. So a shard that has only moved is left out if every node that has been a member since the last point vouches.

| Three of six nodes are drained beside a point a second, with 240 idle shards; one run each | Shards read |
|---|---|
| Only snapshots are ignored | 552 |
| Only the records' changes are ignored | 445 |
| Both | 0 |

The model now has snapshots, and moves that change no record. It holds in the same cases (12 million states), and fails if former members are not looked at.
A shard that is both moved and written is still scanned whole. The runs on 150 machines were not repeated.

## The manifest

| Option, for 1.1 million files of which 1,400 change | Outcome |
|---|---|
| Pages of 32 entries under index pages | Not built. About 4% of the manifest a point, but a restore would make 35,000 reads, and a prune 2 million for a day's points |
| A zstd patch for each page | Not built. Each point would still compress most of the manifest |
| **One list of edits for the point; a page is stored anew once its edits have cost as much** | Chosen. Over 100 points, each stored 0.2% of the manifest if the same files change, and 5.8% if random ones do, in 0.5 to 0.7 s on a busy machine (`BenchmarkAnEditedPoint`) |

Edits are cumulative, so no chain is walked. A prune keeps what a removed line names until its page is stored anew.

## Decisions for operators

- **A restore does not stop the points.** They become partial. Refusing, as a single backup does, would leave the live tables unprotected for the hours that a restore takes.
- **After its first point the job never fails,** except by a forced recovery. It pauses and tries again, and the alert watches the newest point's age.
- **Balancing waits only while a try is under way,** and not between points or during an outage of the store.

## Wrong guesses

- The model first failed for the right design: its coordinator could start before the members were set up.
- A seed of the seeded test saw no split for three minutes, which looked like starvation. The shard did not split with the job cancelled either. It had probably absorbed a new table's shard, whose size limit is the default.
- The race test of repositories found an older fault: a copy whose hold another copy had released failed, and did not start again, when a prune deleted what it had just stored.

## Open work

- **The cut of every shard did not succeed at 140,000 shards,** with 150 nodes on 32 cores, so nothing was measured at that size. After 9 minutes, tries still failed with "this replica does not lead", and the
  machine had averaged 28 busy cores. I take it that waking all the groups at once starved the nodes into elections; only the last lines of the log were seen. Marking busy shards first
  ([patch](busy-shards-first.patch)) was in that run, showed no gain, and was dropped. The remedy is never to cut everything at once: note the nodes' positions, copy the shards a few thousand at a time
  into a manifest that is no point, and let one cut of the changed shards make it one. A new leader could do the same. [Another design](../cluster/a-cut-that-wakes-nobody.md) has since settled this and the next item.
- **A new leading coordinator cuts and scans every shard once,** so on a large cluster there is a gap of as long as a single `backup --repo` takes. The nodes' positions could go into the job's record, with the
  catalog's changes recorded on every coordinator.
- **The cost follows touched files, not keys.** Such a file is scanned twice, and its hash list is read from the store. Reading only the written keys needs their old lengths and hashes, from a view kept since the last point.
- **Each changed shard stores at least one object,** so 1,400 shards make 2 million a day, which a prune lists. A node's pieces could share a bundle.
- The root has about 200 bytes for each 1,024 entries, and goes through the catalog. The job lists the points' names twice for each point.
- An absent node's shards are woken for each point until they are repaired.
- Restore CPU (goal 1.3 x): what is left is the fold on each of three replicas (decompress, merge, write, re-read).
- One GET per change list. Lists of one piece and point are adjacent in a bundle; coalescing needs an entry with several digests in load/download.go. Small files in a bundle are not coalesced either.
- Full backup of untouched files (goal 3 CPU-s/GB): each is scanned for its totals and hashes. Keeping a restored file's entry on the node would remove the scan for `--to`.
- Store reads: a hash list is 16% of the base with 32-character random keys, and with 20-byte values there is none, so touched files are read whole.
- A split rewrites the one file that it cuts. Small files are never joined, except by --full.
- Encryption: one key per cluster and repository; no rotation, wrapped keys or KMS command; no check without the key.
- The parent is always the newest point, whatever its selection. A plain `restore` takes the newest even if it is a selection (it warns).
- Mirrors that lag or are unreadable when a restore starts get no hold.
- Not tested: lab chaos with points.
