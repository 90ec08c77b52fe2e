# Only an operator changes a repository's owner

## The problem

[The first history](one-history.md) inferred who may add a point: from what a cluster had restored, which URLs it had left, and which terms copies had rejected. It inferred which points were missing from gaps that copies recorded.
Over thirty bug reports each added a condition, and independent tests still found nine ways to a wrong point or a lost one. That page itself shows why: a rehearsal and a recovery read the same bytes. It then chose to let both go ahead.

## The rules

Both are now refused, until an operator says which it is. `internal/storage/repository/owner.go`, `choose.go` and `notice.go` state the invariants. The options were reasoned through, and only the chosen ones were built.

| Question | Rejected | Chosen |
|---|---|---|
| When does a take-over happen? | In the job: it could fire days later, which took three flags to prevent | In the command, as one call. A job never takes anything over |
| What binds the right to a URL? | A field in the catalog or the entry: the fifth release could not read it during an upgrade | The term's id ends in a digest of the URL, and an entry that a copy has stored has no owner. A term of the fifth release counts where the cluster remembers adding a point |
| May a plain copy bring a new owner's history? | Never: each take-over would stop the hourly copies, just after a disaster. Always: a rehearsal on a copy could oust production | Unless the destination has an owner of its own |
| What about a history that a copy has replaced? | Branches that prunes keep apart: a new format and new commands | The list of removed terms stays, without the guesses about twins and failbacks. No cluster adds unasked now, so none is needed |
| What keeps a prune from undoing a take-over? | Saving each root first and putting it back: that failed on full stores and under retention policies | The prune's hold names its roots, a take-over is refused beside it, and each owner's last point stays |

A backup's take-over stores no hold, so a prune can begin between its look at the holds and its entry. That prune has chosen under the old history, keeps every owner's last point, and so does what it would have done a moment sooner.

## Clones

A copy of all the disks has whatever the cluster has stored, and must add nothing while the original runs.

| Option | Verdict |
|---|---|
| The restarted cluster announces itself, and a live owner objects | An original that is paused or cut off does not object. Silence is no proof |
| The machine's id, or the disk's serial number | Images and some hypervisors copy them, and a moved container changes them |
| A right that is only in memory | Sound, but `down` and `up`, or a crash of all processes, would stop backups |
| The coordinators' locks on their folders: the boot's id and the lock file's inode | Chosen. Two processes cannot hold one lock, so a coordinator that has a listed lock proves that no other cluster does. It vouches for those that have rebooted, once it has applied a change of their leader |

So no sound rule was found that lets a cluster go on after a power cut of all three coordinators. Its standing backup pauses at once, and `status` says why. A copy of a running machine's memory [cannot be told apart](../cluster/twins.md#what-cannot-be-made-safe) by any rule.
The list needs cluster version 6, so a copy of disks from before `upgrade finish` is stopped only once the original has added a point.

## Choosing by time

A root names the last point that was cut before it. That is not always the history's newest: a slow `--full` point is dated at its cut, and stored after later ones. So the leader takes it from its jobs' records, while it holds the lock under which cuts are taken.

An older root has only its parent, which is the newest point that its job saw. It is wrong as a proof in one common case, where a standing backup has gone back to a slow full point, so a full point's child proves nothing.
It is also wrong if a root was lost before the next backup began, or was cut by a job that ran beside that one. A search for the missing id in entries, holds and later roots narrowed that. It has given way to [refusing every inexact time among old roots](../cluster/worlds-that-look-alike.md).

## What the first history refused, and this one does not

A second reader found eleven tests of the first history that had no successor as strict.

| Their subject | Outcome |
|---|---|
| A former owner returns to an emptied repository, or to an old copy of its objects | [Refused again](../bugs/former-owner-returns-with-plain-objects.md) |
| A former owner's last whole point stays beside a partial one | It did, and now has a test |
| A take-over passes over a rehearsal's points (four tests) | Their times are refused again, if the cluster remembers restoring an earlier owner's point. It no longer looks for the oldest data that it has: the last restore counts |
| An ousted cluster returns through a plain copy (four tests) | Allowed at first, since a real failback looks the same. [Refused since](../bugs/ousted-cluster-returns-after-a-take-over.md) |
| Undoing a take-over brings back points that its source has pruned | Their times are refused, and `--point` chooses them |

## Costs

- One more command after a disaster or a power cut, and one more point that stays until it is named.
- A time in a pruned range needs `--point`. So does one between two tenures of the same cluster, even after an orderly failback.
- A killed prune blocks take-overs until its hold is released.
- A prune frees nothing in a store that refuses even an empty object, until one root is deleted by hand.

## Evidence

`TestNoChainOfCopiesGivesAWrongPoint` runs backups, take-overs, clones, power cuts, killed copies, prunes and lost roots on four repositories. Its model has one right outcome for each backup and copy, where the earlier one allowed either for clones and failbacks.
