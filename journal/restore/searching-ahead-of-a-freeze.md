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
