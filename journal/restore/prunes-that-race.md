# Prunes that race

**The problem.** A prune stopped marking once it had read two listings of the holds and points with no point gone in between. That rule had only been read, and
[its author suspected a gap](../testing/cuts-points-and-prunes.md#findings). A scripted test on the real code confirmed it: a prune deleted pages of the newest point.

The need for an object passes from a point to the next backup's hold, and on to that backup's point. If a backup takes its hold just as a prune deletes the parent,
only the hold needs the object, and soon afterwards only the new point. Another prune can look in the wrong folder each time. It took three such races in a row.

## Options

| Option | Outcome |
|---|---|
| More listings | Not built. Any number can be beaten |
| One prune at a time | Not built. A prune that was killed would stop all later ones until an operator released it |
| Backups read the prunes' notices, as copies do | Not built. Each point would read its parent's whole manifest, and a killed prune could stop backups |
| A backup checks that its parent is still the newest point | Not built. A parent need not be, and a listing that takes time could still miss two points |
| **A prune's last reading runs under a hold that other prunes delete before any root** | Chosen. If the hold stands, no new point has been deleted, and two rounds of listings suffice: see `marker.scan`. Each prune makes another start again at most once, and deletes the holds of killed ones |

## What checks it

`TestNoScheduleHarmsAPoint` runs two backups, two or three prunes, up to two copies and a restore on one store, eight times each, with seeded turns and deaths.
Listings show only what was there at both their ends. Before each request it checks that every point and running restore has its objects.

| Code | Schedules that did harm | Scripted tests |
|---|---|---|
| The old rule | 0 of 1,500 | Fail |
| The new one | 0 of 6,000 | Pass |
| With no look at the scan's hold | Not run | Fail |
| With one round of listings | 0 of 1,500 | Fail |
| Prunes ignore copies' holds | 93 of 1,500 | Not run |
| Copies ignore prunes' notices | 15 of 1,500 | Not run |

**A wrong guess:** that random schedules would find the fault. They find single races, and missed even one planted bug.

So the rule has a Spin model, `prunes.pml`, with three jobs, listings that take time, and other prunes whose deletions take effect at any later time. It holds in all 4.8 million states.
It fails with no look at the scan's hold, which is in effect the old rule, with one round of listings, and if a job does not look for its parent. Copies are not in it, nor holds and roots that arrive late; scripted tests cover those.

The schedules did find that a copy failed, and left a hold, if a prune that had chosen a point earlier deleted its root before the copy read it back. The copy now stores the root again.

**Since [closed](late-requests.md):** no store can make one request depend on another object. So a coordinator that stalls just before it stores a root can store it after its successor's point has been pruned.
No kept point is harmed, but a point without files is listed until the next prune. Requests that take effect after their sender has gone on are not in the schedules.
