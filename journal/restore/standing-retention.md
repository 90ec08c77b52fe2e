# A standing backup keeps its own retention

## The problem

A point a minute needed a scheduled `backups prune`, and everything slowed down as the points piled up. Each reading of the history listed every root, entry and hold, in requests of 1,000 that go one after another.

The figures are from a made-up month: 43,200 copies of a real root, with as many entries and, where it says so, the holds that a store's retention policy leaves. The store was the emulator with 30 ms of latency, on a machine that was overloaded.
The emulator reads a whole folder for each request, so it overstates the cost of every listing.

| With a month of points and holds | Before | After |
|---|---|---|
| `backup --repo` beside the standing job (about 2 s in a new repository) | 341 s, one run | 4.5 to 5.2 s, five runs |
| Processor time of a dry run with the holds of 20,000 points | 20 s | 0.6 s |
| Points in 30 s, at one a second, beside a silent address | 3 | 29 |

## Listings

| Option | Verdict |
|---|---|
| The job remembers where each long folder ends | Built first. A single backup still took 81 and 230 s, since it has listings of its own, and a new standby would never have got past its first look |
| List ranges side by side | It costs as many requests, for each point |
| Find the end from nothing: probe for entries' numbers, and list the roots from the last entry's time | Chosen, with the job's memory on top. A probe gives only a place to begin, and a listing from there decides. If any point is set aside, or a time is asked for, all are listed |

## Prunes

A full prune reads every kept point's pages, which at the target's size is 18 MB for each of 43,200. Two things keep that out of the standing job.

- **A prune is due once the points have grown by a sixteenth,** or daily. It lists all objects, so each point bears a constant share of that.
- **A root says if it is plain:** it names only what its parent names, and objects of its own folder. If the parent is kept, the folder is kept whole and no page is read. That was true of every point until new tables began with other points' files, so it is a flag that the editor sets, and any other point is read.
  Remembering which objects each point needs was rejected: it is as large as the manifests, and a new leader would read them all again.

The first prune of the made-up month, which read every root and deleted 1,451 points and 86,000 old entries, took under four minutes, while points kept their interval.
`backups prune` still reads everything, and so finds more damage.

## Take-overs

A prune's hold refused every take-over. With prunes in the leader, a lost cluster would often have left one, just when its successor needs the repository.
Such a prune deletes only what had expired, and keeps each owner's last point, so it does nothing that it could not have done a moment sooner. It now holds up only a copy's take-over, which can bring old points back. No prune holds up a promotion.
A dead leader's hold is never released by itself, since its deletions may still arrive.

## What an independent test found

- **A leader's clock that was 40 days ahead for 8 s deleted the last two days.** The guard against points from the future needs the pruner's clock to differ from theirs. A jump looks like an outage, so a gap now counts for at most a sixteenth of `--keep-within`. A wrong date also [took the place](../bugs/wrong-clock-displaces-old-points.md) of the oldest daily and monthly point.
- **`job pause` did not stop a prune.** It does now.
