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

## Measured

One run each, on six nodes, far below the rows' full scale. In the first three, the meter capped reads and syncs but missed writes: the FUSE library tries `Writev` first. A figure of 0 bytes written gave that away.

| Row | Data | Patch | Pause | Time | Of a reload's downloads, room and writes | Bystanders' p99 |
|---|---|---|---|---|---|---|
| `tenant`, idle machine | 1.7 of 22 GB | 16 MB | 0.8 s | 18 s | 0.33, 0.034, unknown | 1.15 times the usual |
| `uniform`, idle machine | 9 GB | 82 MB | 5.0 s | 41 s | 0.33, 0.022, unknown | |
| `clustered`, idle machine | 14 GB | 131 MB | 9.7 s | 19 s, 0.16 of a reload | 0.005, 0.017, unknown | |
| `tenant`, writes capped, overloaded machine | 1.2 of 5.8 GB | 11 MB | 1.3 s | 8 s | 0.33, 0.029, 0.069 | 3.9 times |
| `uniform`, likewise | 2.9 GB | 26 MB | 2.3 s | 13 s | 0.33, 0.018, 0.056 | |

A node stores 8 to 15 MB of a patch a second, and the expected pause assumes 6. The clustered damage lay in one or two shards, and each shard is compared and written by one leader in order.
A whole uniform rollback takes the nodes 8 to 10 CPU-s/GB. In a short profile of the comparison, the engine's read had 25%, decoding the file 21%, SHA-256 19% and the download 16%, so no single step is worth tuning.
