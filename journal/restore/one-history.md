# One history for each repository

The rules for who becomes the owner have since been [replaced](owner-by-word.md).

## The problem

Who may add a point was guessed from table names, patterns, cluster ids and remembered jobs, and the newest point from clocks. Each counter-example had added a condition.
Independent tests then showed nine more ways for an empty, lost or copied cluster to supply the newest point, after which a prune deleted the real ones.

## The design

A repository holds numbered entries, each created by a conditional write, and a root is stored only after an entry has admitted it. A cluster saves an entry's position in its catalog before
storing it, and owns a repository if it has saved the last one. `internal/storage/repository/history.go` has the invariants.

The options below were reasoned through against those nine cases. Only the chosen ones were built.

| Question | Rejected | Chosen |
|---|---|---|
| When is an entry stored? | Only when the owner changes: a copy of the owner's disks would pass. Only with each point: a replacement's slow first point would always lose to the old cluster's quick ones | Both. A claim comes before the first cut |
| What does it hold? | One change: a point a minute makes 525,600 objects a year, and comparing copies needs them all. Every kept id: about 90 kB a minute under the runbook's prune | The whole history, as terms. That is about 130 bytes for each leader that has added points, and prunes delete old entries |
| What names an entry? | Cluster and count: two copies of one cluster that add to two copies of a repository would look equal | A term that lives only in a leader's memory, and a count, as in Raft |
| Which point is newest? | The last to be stored: a slow `--full` point would pass the standing backup's later data | The entry says. A backup waits until its clock is past that point, so ids keep the order of the data |
| Does a restore give ownership? | Of any point: a rehearsal would stop production's backups. To any cluster: a returning one's paused job would silently take the repository back | Only of the newest point, and only to a cluster that has never owned it |
| What about the losing points of `copy --take-over`? | Deleting them: a mistaken flag would lose data. Refusing until they are deleted by hand: there may be thousands | They are set aside, and expire once they are older than all the others |
| When does a copy store the history? | After the points: those of an interrupted copy would be in no history | First, with the last point that it will bring. Until that is there, a default restore is refused, since the copy may have got no further than last month |
| What about earlier releases? | Ignoring roots without an entry: after a copy by an older program, restores would take stale points | The marker's version shuts them out. Where it cannot be replaced, such a root gets a default restore refused |

Deleting entries frees their numbers, so a paused writer's conditional write can succeed wrongly. Every writer therefore reads the history again before it goes on.

## Costs

- One cluster for each repository. `--take-over` is needed after restoring an older or partial point, and to go back to a former owner.
- Each point takes one more change to the catalog, two more small objects, three listings of the entries and one more of the points.
- The fourth release cannot open a repository that has a history.
- Damage to both objects of the last entry stops backups, prunes, copies and default restores.
- After the newest point has been deleted, restores need `--point` until the next backup.

## What cannot be known

Each row has two situations that need opposite answers, although the deciding process reads the same bytes in both. So a rule that stops the first also stops the second, which the manual promises.

| Should be stopped | Must go ahead | Both show | What limits the harm |
|---|---|---|---|
| A backup from a copy of the owner's disks, before the owner's next point | One from the owner, after its disks have moved to other machines | The same catalog and history | The original's next backup fails and says why. Its `--take-over` disputes the other's points |
| A rehearsal's backup, before the owner's next point | A replacement's first backup | A restore of the newest point, and a silent owner | The same |
| A replaced cluster's backup to a copy that lags, if it has never seen the later history | The owner's backup to its copy, once the original is lost | The same catalog and copy. The successor has written to neither | Copies and mirrored restores between the two are refused |

### No default closes these

A rule can use what the cluster's disks hold, what the store holds, what others answer, and what the operator types. Take any recovery in which the owner is lost and the new cluster's backups go ahead.
Now run the same commands as a rehearsal, while the owner is only cut off or stopped. Every one of those inputs is the same, so the rehearsal's backup goes ahead too.
For a clone, the recovery is a restart after a power cut, in which nobody types anything. So a default can only move the harm, or narrow it:

| Stricter default | Stops | But |
|---|---|---|
| A restored cluster always needs `--take-over` | A rehearsal that has inherited a schedule | A replacement that has inherited the schedule has no backups, and only an exit status and its new monitoring say so. The flag would also enter the recovery's procedure, which is what a rehearsal runs. That rehearsal would then oust even an owner that adds a point every minute, where today it is refused |
| A cluster needs `--take-over` after all its coordinators have restarted | A clone | Every power cut ends a standing backup, with no operator present. Comparing machines or folders does not help, since a disk image has the same ones |
| A claim waits, and a live owner objects | Both, while the owner runs and reaches the store | Every cluster must poll every repository that it has used, for ever. A lost cluster that returns during the wait beats its replacement, which is one of the nine cases above |
| The owner adds an entry every minute, points or not | Both, a minute after the restore or snapshot | It only narrows the window, and `--every 1m` already does that |
| Restores distrust a new owner until an operator confirms it | The stale restore, and no backup | After an ordinary recovery, prunes silently keep every point, and the next restore is refused in the middle of the next disaster |

With the present default, the cluster that loses is the one that has been monitored all along. Its next backup fails and names the other, and its `--take-over` disputes the other's points.
The README states these cases as limits.

A prune cannot see a restore that may not write, either. There an operator is always present, so [the restore is refused](../bugs/restore-without-a-hold.md) until they accept the risk.

An owner that a `--take-over` passes over may have been a rehearsal or the real cluster of its day. So its points are [disputed](../bugs/rehearsal-outlasts-a-take-over.md), and the operator chooses.
