# An independent test of prunes and copies beside damage and other clusters

The tester had not written the code. It read the code behind each promise of recovery points, and aimed short sequences of commands at real
clusters of three nodes. It looked for a deleted last sound copy, and for a success that was not one. Each finding showed on the first try.

| Sequence | Result | Now |
|---|---|---|
| A `--full` point loses a data object, or one is cut short; `prune --keep-last 1` | The sound older point was deleted | A prune finds the objects of the points that any rules would keep, in the listing that it already has |
| A file rots; `--full` runs beside the standing backup, whose points overtake it; a prune comes before the next point | The full point was deleted, and a damaged one kept | The newest point of the latest origin is always kept |
| One bit flips in the year of a plain root's `time`; `prune --keep-within 30d` | Every other point expired | The time is taken from the point's name, as `--as-of` always did |
| Cluster and bucket are lost; the schedules go on against a new, empty cluster | Its point was copied offsite, and a prune there deleted the only real one | A copy needs `--take-over` unless the source has a point of the destination's latest cluster |
| A root in the destination is cut short; the copy is repeated | Success, with no readable point there | Roots are compared |
| The source's points are pruned while they are copied | Success, with no point in the destination | The copy starts again if it has missed the newest |
| A replaced cluster, itself once restored, backs up to a copy of its repository that its successor now uses | A stale point became the newest | A cluster with no job for the URL finds its own last point in the repository |

A second tester then found two more ways past the take-over checks.

| Sequence | Result | Now |
|---|---|---|
| A new cluster restores a partial point, and backs up to the same repository; a prune | The only copy of the missing table was deleted | A restored partial point gives no right to take over |
| A new cluster adds a `--tables` point to the offsite repository, and its own repository is then copied there; a prune | The old cluster's last point was deleted | A copy also checks the newest whole point of each selection that it brings |

## Options not taken

- **Refusing a prune if any kept point lacks an object.** Points share most objects, so one loss would stop all prunes until the damaged points
  had expired, 30 days in the runbook, or been deleted with their sound tables. Checking the newest has a cure in one command, `backup --full`.
  The cost is that a damaged older point can still be the one that `--keep-daily` keeps for its day.
- **Reading the data in a prune, or what the destination has in a copy.** That costs a restore's traffic each day or hour. So rot that keeps an
  object's size is still found only by `inspect --check` and `restore --verify-only`. A copy onto such an object succeeded, as the manual says.
- **Letting a copy follow a point of the same origin.** A replaced cluster shares its origin with its successor, so its stale points would pass.
- **Starting a copy again whenever any point was pruned.** Beside frequent prunes it might never end.
