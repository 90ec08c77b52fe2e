# Finding every object without lengthening a move

## The problem

The last backup of a planned move is the one after which an operator discards the old cluster, and it was [the least checked](../bugs/frozen-backup-names-a-missing-file.md).
To find all of a point's objects means reading its manifest and listing the repository. From 2 s for 44,400 objects we guessed 50 s at the target's 1.1 million, in an outage that may last 60 s.

## Options

| Option | Outcome |
|---|---|
| Keep the sample, and say so in the report | A success that cannot be restored |
| Always search in the backup | Right and simple, but the outage grows with the data |
| Search in `freeze`, and trust that for the whole freeze | An object that is lost an hour into the freeze is missed |
| Search in `freeze`, after its points | Writes pile up meanwhile, and the frozen point must look them all up. Another point after the search only shrinks that by a tenth at the highest density |
| **Search in `freeze`, beside its points, and trust that once and briefly** | Chosen |

## The rule

A standing backup's points form a *chain* while each is the next one's parent, and the next has found all that it adds. A point that borrows from an older one, or that another job's point precedes, begins a new chain.
`freeze` searches the last stored point while the job adds another, and repeats that until a quick point is covered by a search that ended before it.

The search counts for one frozen backup of that chain, at an equal URL, that begins within as long as the search took. So there is no constant to tune:

- a search that takes 17 s shows only that each object was there at some time in those 17 s, so this evidence is about as old as any;
- an operator who waits longer has already added more to the outage than a second search does;
- a small repository is nearly always searched again.

The backup reads the root through its own URL in every case. A new leader has no search, and makes one.
`freeze` takes no hold, since nobody would release it after a crash. So it blames the store for a missing object only if the root is still there, and otherwise tries the next point.

**A wrong guess.** The first version kept the search for its whole time. The measurement below then showed a second move, with `freeze --now`, using the first one's search.

## Measured

One move at the target's count: 1,100,000 objects of about 1 kB from 2,000 writers, in 2,000 tables and 77 shards. Two clusters of three nodes and the lab's store ran as processes on one machine of 32 cores.
The store answered in 30 ms, with a p99 of 200 ms. Other work kept the load average at 100 to 190, so these times are on the slow side. No clients wrote.

| Steps | `freeze`, before the outage | `backup --repo` | `job promote` |
|---|---|---|---|
| `freeze` | 14.0, 15.4, 17.1 and 20.7 s | 2.5, 2.9, 2.8 and 3.1 s | 2.0 s |
| `freeze --now` | 0.3 s | 19.7, 16.6 and 16.2 s | Not run |

So the outage was 4.5 s, and the search adds nothing to it. After `freeze --now` it adds about 15 s, a third of the guess.
Those 15 s and the longest outage measured with many shards or much data, 24 s, make about 40 s. That sum is a projection: no one run has had both the objects and the bytes.

## What no search can show

A point can succeed although an older file of it has rotted, and a standing backup's later point although one is lost. No backup can exclude that.

- Only reading a file shows rot. A store's listing gives its size and the checksum from when it was written, and neither changes.
- To read 36 TB takes hours, for a point that is due each minute, and whose worth is its freshness. A search takes 15 s and 1,100 listings.
- Even that proves nothing at the moment of success, since a file can rot or be deleted just after it is read.

So the rules are about what is known. A backup that somebody waits for finds every object, a standing one finds each within 1,440 points, a prune reads whatever a kept point does not share with one that it deletes, and [known damage](../bugs/status-calls-a-damaged-point-good.md) is never called good.

## Related leads

- **A move after a minute of store trouble** is the fault of [the frozen, partial point](../bugs/frozen-point-lacks-a-new-table.md) with the manual's own commands: `TestAMoveAfterStoreTroubleLeavesNoTableBehind`.
- **A failover beside the lost cluster's prune** needs no step: `TestALostClustersPruneHoldsUpNoFailover`.
- **A move with skewed clocks** was only read, since the simulation has one clock. No cut is taken until the clock is past the newest point and any that is being stored, and every cut under a freeze is now whole. So skew delays the last backup, and cannot bury it.
