# Opening tables before every copy has loaded

A restore already ended at 1.02 times the floor for three copies, so the outage could only get much shorter if tables opened sooner than
the job ended. Times below are multiples of that floor: until every table serves, and then until the job ends.

## What the third replica holds meanwhile

A prototype had two designs. Its code, against dc4270b, is [early-open-prototype.patch](early-open-prototype.patch).

| | Three copies | Two, log only | Two, by reference | One, log only | One, by reference |
|---|---|---|---|---|---|
| `even` | 1.03 | 0.69, 1.03 | 0.70, 1.03 | 0.36, 1.03 | 0.36, 1.03 |
| `unequal/half` | 1.03 | 0.70, **1.35** | | | |
| `store-bound` | 1.03 | **1.09, 1.20** | | | |
| Longest wait of a shard when a node vanishes | 3.0 s | 3.4 s | 3.4 s | 14.8 s | 4.5 s |

**By reference** gives Pebble the files before they arrive, and a read of an absent one waits for it. It helps only with one copy, and one absent
file stopped a whole node: a compaction waited for it, and all writes ceased after 835 MB. Reads of other shards waited 3.3 s behind the blocked
ones. Every reader of a file would have needed to know about holes. We chose the **log only** voter, whose rules were already in the
replication library, its model (`-DLOG_ONLY`) and its simulation.

## How it gets its data

| Option | Verdict |
|---|---|
| The prototype's: a second kind of download, with a durable file list, a reserved pack and its own requests to peers | 660 lines, and peers could serve files only until a restart or compaction |
| An ordinary load, later in the same queue. The replica has no lease until then, and the catalog keeps the shard's content | Chosen. Rewritten, converted, encrypted and layered files need no further code, nor does a crash |
| Without the backup: replace the replica by a move | On three nodes it must be deleted first, which gives up its vote and the second copy of recent writes |
| Without the backup: a snapshot in place. Raft ignores one that the log covers, so only its data is installed, and the log stays | Chosen. It also bounds the log and the replay: a replica whose log passes 16 MiB asks for one, with no coordinator |

At first a late replica gave the backup up when its own listing or files failed. That hung when the backup was deleted and the coordinator replaced:
the listings ahead of it never ended, so its own never began. It now looks at whether the whole job moves on its node.

We guessed that any shard over its split size should be hurried. A backup of very large files would then have had no second pass at all, so it takes a key to split at.

## Scheduling both passes

After the seal a move costs a snapshot, which is why the prototype ended late on unequal links. Now stealing looks at one pass at a time, late replicas of
loading shards move on a forecast, and idle nodes take what is left by snapshots. In the simulation, with 30 nodes in three zones:

| Links | Three copies | Two | One |
|---|---|---|---|
| Equal | 1.02 | 0.71, 1.01 | 0.37, 1.01 |
| Six at 0.45 | 1.03 | 0.71, 1.03 | 0.38, 1.03 |
| Spread over a factor of two | 1.03 | 0.71, 1.04 | 0.38, 1.03 |
| A fifth at 0.3, changing every 5 s | 1.06 | 0.77, 1.07 | 0.43, 1.07 |

The three rules were not measured apart. With one link at a tenth from the start and another from 80% on, the job ended at 1.16. A snapshot cannot be stolen
again, so only a node with half the median speed may now take one, which brought that within 3% of one pass. Judging it by recent speed made the changing links end at 1.10.

When the store is the limit, a second pass would only read it again. A node that shares downloads says so in its reports, and the seal then waits for all three.

## What real processes showed that the simulation did not

Single runs at a third to a half of full scale, on a busy machine. Each row adds to the one above.

| Change | `dead-node` | `even` | `disk/large` |
|---|---|---|---|
| As above | 1.08, 1.24; and 1.03, 1.06 | 0.72, 1.04 | |
| A trial of sharing is no verdict, and hidden tables wait for an absent node by the first pass's time | 0.91, 1.03; and 0.93, 1.04 | | |
| The second pass keeps one request in flight while a snapshot arrives | 0.75, 1.05 | | 0.75, 1.02 |
| It also waits for the first pass's last bytes, and repair counts towards a node's speed | 0.74, 1.04 | 0.69, 1.03 | 0.73, 1.02 |

Repair lowered the nodes' rate from the store, which began trials of sharing, which gave late replicas up to more snapshots. And a snapshot, with one connection,
got a tenth of a link beside the downloads, while a large table waited for it. Behind a full store, one run with one copy took half of a node's replicas away and ended at 1.16.
We blamed the forecast, which now rests while most nodes wait for the store, but two more runs ended at 1.07 and 1.14. With one copy in the first pass, a trial of sharing
finds nothing to copy. Loading in one pass during such trials gave 1.04 and 1.05, and took `even` with one copy from 0.37 to 0.39.

An independent test found that a cancel during a reload gave up shards that the backup and two logs still held, that `export --from-disk` ignored late logs, that damage
in a reload was never named, and that a cancelled job took no other copy and could be forgotten. A job now counts as needing its backup for as long as it has late replicas.

## The last tables on a full disk

At full scale `disk/large` and `disk/many` served at 0.731 and 0.745, or 0.406 and 0.412 with one copy. The first pass's bytes arrived on time, but its last tables opened 2 s later:
each of the syncs that store, seal and report a shard waited behind the second pass. That pass now also waits until the node's first-pass replicas are stored.
At half scale on a busy machine, `disk/large` went from 0.725 to 0.712 and, at twice the load, 0.727. So the gain is not proven. Holding on until the shards are reported would idle nodes
that finish early, to save a second that does not grow with the backup, and was not built.

## Faults between the passes

The chaos trial `between passes` pauses a job there, strikes, and cuts power while replicas fill. It needs a paused job to load shards that have lost their only copy, which it now does.
`fill.pml` models a fill from the backup or a snapshot under power cuts, and catches six planted bugs. Neither found a fault in the product. Ordinary seeds with one copy [did](../bugs/choice-of-passes-undoes-itself.md).

With 18 of 60 tables unavailable and the store limited, the last of them in load order took a write after 3.0 s, and all served after 23 s. [Long logs](late-logs.md) have their own entry.

## What remains

| Gap | Design |
|---|---|
| A table waits for the whole snapshot that replaces a dead late member | Publish once two copies in different zones run. That changes P1's "the third votes" |
| With one copy, a cancelled or store-less job sends each shard twice from one node | Let a filled follower send the second snapshot |
| The time left was wrong by 43% in `dead-node`, against 27% in one pass | Count joiners' bytes in `Flow.Left` |
| Not measured | `weak/*` and `tallowmere` at each setting, and `dense/slow` at full size |
