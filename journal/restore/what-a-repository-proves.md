# What a repository can prove

## The problem

[Ownership](owner-by-word.md) rested on an operator's word, but two things were still inferred: since when a new owner had served, and whether a location had the last point. The evidence was tables' dates, remembered jobs and the mark that `backups copy` leaves.
Each can be absent, and absence counted as safe. Independent tests found seven ways to a wrong `--as-of`, and two to a planned move that lost writes.

## The choices

The options were weighed by reasoning, and only the chosen ones were built.

| Question | Rejected | Chosen |
|---|---|---|
| Who served at a time? | Better dates: a cluster on copied disks has the original's, and a cluster that was filled by `load` served before it heard of the repository | Only the present owner is known to have. Earlier times need `--point` |
| Is this the last point? | The copy's mark: another program leaves none. The store's own dates and versions: replication keeps them | The URL that the last term names, called the home |
| Where does the profile go? | Into the digest of the place: present owners would lose their repositories. A new field: the sixth release would call the entry damaged. The endpoint that a profile resolves to: machines that reach one store through different proxies would differ | A second digest inside the term's id, which earlier releases treat as a whole |
| What does a term of an earlier release show? | The same as a new one: a replica under another profile would pass | Nothing for `--as-of`. A promotion accepts it if just one location fits, since a failover must gain no step |
| Was a table dropped, or never restored? | Marking the new owner's points as partial: nothing would end that. Comparing only when reading: a table dropped after any failover would stop restores for good | The take-over compares and marks its term. Readers compare only after one that has no mark |

## What no rule can tell

- **One URL with two meanings.** The same path on two machines, or a host's name that leads to two stores, passes as the home. So does the home after another program has put back an old copy. Only the owner can tell, and it refuses a time if it remembers adding a later point there.
- **An owner that has not taken over yet.** Until it does, the repository is byte for byte one whose old owner still serves. Only the promoted cluster can tell, and it refuses that owner's times until the history shows its own term after the promotion's point.
- **A replica, while the source runs an earlier release.** The sixth's terms have no digest of the profile, and the fifth's none of the URL, so a replica that stopped at some point equals the repository of a source that was lost there, as in the worlds below. To refuse would add a step to every failover from those releases, so `restore --follow` warns.
- **A former owner that never saw the take-over,** once the repository is put back from before it. Its disks, and every object that it can read, equal those in a world where no other cluster ever ran, and in that world it must go on. The new owner is refused there and says so, and has all its data.
- **Disks copied before a later release first starts on them.** The fifth release records nothing that a copy lacks, so the first start of a later release on the copy equals that on the original. A rule that stops one stops the backups of every cluster that upgrades. Whichever adds a point first shuts the other out, which `status` reports, and the original's take-over then disputes the copy's points.

That last proof does not cover disks that are copied between that first start and `upgrade finish`. For them a fix seems possible, and was neither built nor tried.
The later release has run on the original by then, so it could record there what the catalog records from version 6 on. That would need a file beside the catalog, whose version 5 has no field for it.
The file would have to count for nothing once the fifth release has run again, since a cluster may still go back. It was left out as a new stored format for a window that `upgrade finish` closes.

## A replica at the source's own URL

No rule can make the plain commands `freeze`, `backup --repo` and `job promote` safe here, since no process can tell that it must refuse. Take three worlds.

1. The standby reads a replica that stopped at point P before the standby first looked. The source freezes and adds a later point.
2. The standby reads the real repository, and the source was lost just after P, before the standby first looked.
3. The source freezes and adds that point, and has no standby, as before a move by plain restore. A standby that may not write looks the same to it.

The standby has the same URL, objects and command in 1 and 2, and it has neither the source's address nor its credentials. A failover must open P in 2 with no further step, so it opens P in 1.
The source has the same disks, objects and commands in 1 and 3. It must succeed in 3, so it does in 1.

Nor does it help to demand either a frozen point or a sign that the source has stopped. A lost source sends no sign but silence, and a replica that has stopped is as silent, for any length of time. Waiting for the next point that is due would only add that wait to every failover.

So one of the commands must differ, and it may not be the failover's. The manual's move now passes `job promote --frozen`, which takes nothing over and opens nothing until the standby has a point that was taken while frozen. That replaces a check by eye, which came after the tables had opened.
It still accepts a replica that stopped during an earlier freeze. Only the id of the last point would rule that out, and every move would then need a script to carry it from one command to the next.

Two rules would catch some replicas. Both were weighed by reasoning, and neither was built.

| Rule | Why not |
|---|---|
| The term names the inode of the history's folder | A replica of blocks or snapshots keeps it, and a bucket has none. Some shares number files anew for each mount, so a true failover would be refused |
| The source repeats standbys' holds in its points. A point that is two later than a hold, and lacks it, shows a replica | It needs a standby that may write, and a replica that has moved on twice since. Replication in both directions passes. It adds a listing to every point, and a stored field that the sixth release calls damage |

## The model

`TestNoChainOfCopiesGivesAWrongPoint` now lets each owner have served since any earlier time, and knows every point wherever it is stored. An answer must be the last point of the cluster that served. Its copies include unmarked ones, and it also asks for the present time.

It now gives each seed one outcome. Its seed 71 had once failed for no known reason. A test's URL was its store's address in memory, and after a collection a new store could get that of an emptied one. A cluster that had lost the old repository was then rightly refused, where the model knew a new URL.
With addresses reused on purpose, seed 71 failed that way in six runs of six, and seeds 0 to 23 passed. Stores with a URL now stay alive. A simulated clock was tried too, and given up: the pooled decoders of pages cannot pass between its bubbles.

## Leads that showed no bug

A promotion that is cancelled after it has taken the repository over, and a failover beside a lost cluster's prune, both lose nothing. `TestAPromotionThatIsCancelledAfterItsTakeOverLosesNothing` and `TestNoPruneHoldsUpAFailover` keep that so.
