# Comparing live tables with a point, and rolling them back in place

## The problem

Undoing a bad change to 1% of a table downloaded, wrote and needed room for three copies of all of it. On disks that are 75% full, a large table could not be rolled back at all.
Nothing showed what differed, or at which point it had begun to.

## The comparison

One comparison serves `diff`, standbys and rollbacks. A client can craft pairs with equal totals, so those never show that a range is unchanged.
It skips an entry only if the shard still has the restored file, or the standing backup's newest point has the same entry and the replicas' notes show no write since.

Two guesses were wrong, in a simulation of 26 MB with 100 changed keys:

- Entries were first equal only if their lists were. A fold rewrites those and changes no pair, so after one the comparison read 16 MB. It now digests what each point lays over the same data file, and reads 0.8 MB.
- Nodes first kept the notes of the point that a comparison began with. That lost a race with the next point. The leader now names the point for each part.

`backups history` halves the stretch between two points whose entries for the table differ: 822 requests for 683 points. A table that was absent at both ends may have come and gone, so those stretches are read whole.

## Writes during the comparison

| Option | Verdict |
|---|---|
| Close the table first | The pause is the comparison: 20 minutes for 360 GB on six nodes |
| Download the written keys' files again once it is closed | One file of 32 MB for each written key |
| Compare again until little is left | Never ends under uniform writes |
| **Keep the compared view, and note the written keys** | Chosen. Such a key either has a write in the patch already, or had the point's value in the view |

So every write in a patch gives a key the point's value. Files need no order, a second patch is not needed, and a part that was compared twice does no harm.
The price is that a view holds on to the files that compactions replace meanwhile, and is lost in a restart, a split or a move. That part is then compared again.

## One moment

| Option | Verdict |
|---|---|
| A new table that shares the old one's files | Keys begin with the table's id, and the engine cannot rewrite a prefix |
| Readers overlay the patch while it is written | No pause, but every read, split, snapshot and backup would need the rule |
| **Fence the group, write the patch, and open it** | Chosen, with `--max-pause` and loading beside as the way out |

The fence has a version that no client is told. Until the commit, the switch is called off if its shards do not stop and catch up in about 2 s, so a node that fails then costs no long pause.
A scan resumes by table id, so the table gets a new shown id. Old clients then fail as they do after a swap, and need no new rule.
Small groups switch in waves of up to 1.5 s, since each switch costs three catalog records and two fences for each shard.

No group changes before all have been compared. Otherwise a job could roll half of the tenants back, and then find that the largest fits neither way.

The first version let a job have tables that were not live, or were dropped during the comparison. Until its plan, nothing showed that they were coming, so `table wait` and `export` passed without them.
Treating the job as still listing its tables would have stopped recovery points for the whole comparison. So such a job loads everything, and a drop is refused.

## Where the time goes

The disks carry 57.7 MB/s, reads and writes together. Counting their traffic by kind of file showed what a switch pays for each byte that a replica must store:

| Traffic, over the patch's bytes | At first, uniform, small memtables | Clustered, memtables of 32 MB | With compactions held | The least through a log |
|---|---|---|---|---|
| The Raft log and the data's own log | 2.0 | 2.0 | 2.0 | 2 |
| Flushes and compactions of the log | 2.6 | 0.6 | 0.4 | 0 |
| The data's tables, written | 2.2 | 1.6 | 1.0 | 1 |
| The same, read: compactions, and deletes' old values | 1.8 | 1.8 | 1.1 | 0 |
| Restored files, read: the read-back, deletes' old values, and the scrubber | 5.3 | 0.4 | 0.2 | 0 |
| The patch's files | 0.6 | 0.4 | 0.3 | 0.3 |
| In all | 14.5 | 6.8 | 5.1 | 3.3 |

So 1% of 360 GB on six nodes needs a pause of at least 95 s. A clustered rollback also reads the range and stores the patch twice, which makes 135 s, or 0.043 of a reload. The goal of 0.05 is within a sixth of that.
A uniform one reads a whole copy first: 1,040 s, or a third of a reload.

Disks under 32 GB have small memtables, so runs below an eighth of the scale overstate the cost. The second and third columns changed 15% of a small table on large disks instead. All are single runs, on four busy cores.

| Change | Gain |
|---|---|
| The read-back, and a delete's look-up of its old value, stop at the newest level that has the key. A patch's file is read once, and sent from memory | Uniform, 65 MB: a pause of 6.6 s, from 8.3. Reads of restored files fell from 1,035 to 296 MB |
| Nodes' answers are taken in any order, and the files are written in a random one | Not measured apart. With the row above, and other work on writes, 45 GB on three quiet nodes took 345 s, from 528, and paused for 44 s, from 70 |
| Compactions of the data and the scrubber wait while a switch is written, for up to 48 flushes | Clustered, 736 MB: a pause of 44 s, from 68. The compactions come after the table has opened |
| One part at a time on each node | Bystanders' p99 in the comparison's seconds was about 19 ms, from 29, in the same time. Not kept: it would stop downloads from overlapping reads, which costs much with a real store |

The first guess was that too few nodes worked on a clustered patch. But three nodes that had every shard still took 0.077 of a reload, before any of these changes. Without the last that was kept, six took 0.10 at a quarter of the scale and 0.14 at half, so the random order shows no gain there.

## What stands in the way

- **The log.** Only tables that each replica stages beforehand, and ingests at the switch, would make the pause independent of the patch. Every reader of logs would need a rule for a replica that lacks its table: replay, snapshots, remnants, late replicas and `export --from-disk`.
- **Deletes read their old values,** to count the space that they free. That is a fifth of what is left. The comparison knows those sizes, but they would have to travel in the log.
- **A part that is compared twice is written twice.** One clustered run had a patch of 639 MB in place of 409, and took 109 s. The cause was not traced; a split of the damaged shard would do that.
- **Bystanders.** They wait in two places: at the comparison's start, and in the switch. See below.

[Performance](../testing/every-row.md#rollbacks) has the rows' figures. A whole uniform rollback takes the nodes 8 to 11 CPU-s/GB. In a short profile of the comparison, the engine's read had 25%, decoding the file 21%, SHA-256 19% and the download 16%.

## Where bystanders wait

We had blamed the comparison's reads: up to 32 walks each read a megabyte ahead, and the budget cannot see reads of a thin disk. **That guess was wrong.**
These are `rewind/tenant --scale 0.02 --nodes 3` on four cores, second by second, from the calmest run of each. The usual p99 was 5 to 7 ms.

| ms | Gets' p99 in the first two seconds | In the rest of the comparison | Puts' p95 in the switch's second | p99 over the usual, until 2 s after the tables open |
|---|---|---|---|---|
| As it is | 17, 8 | 6 to 20 | 40 | 2.8 |
| Two reads of 128 KiB at a time | 57, 39 | 7 to 13 | 40 | 4.9 |
| One read of 64 KiB at a time ([patch](rollback-one-read.patch)) | 38, 33 | 6 to 13 | 43 | 4.7 |

The machine's other work changed more between runs than the builds did: a second run of the first row gave 1.3, over a usual p99 of 15 ms. So no gain was shown, and the patch would slow walks on a disk with a long latency. It was not kept.

- At the start, all parts download and hash their files at once. That probably costs clients processor time, in the lab's store too, but it was not profiled.
- The switch is one second of about twelve, and fills the disks with synced writes. That second alone keeps the p99 well over 1.5 times the usual. Slowing it would lengthen every pause.

The row times the whole job, which now ends with a check of the replicas. Here that was 44 to 47 s of lighter load, with which the same build gave 1.8. **That lower figure is no gain.**

## Under faults

`lab chaos --rollback` at first struck each switch as it began, and a planted bug in which a new leader skips the patch passed two seeds. It now strikes at any stage, and found that bug in one seed of six.
