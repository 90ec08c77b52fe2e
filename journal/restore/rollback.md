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
