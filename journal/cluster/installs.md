# An install deletes nothing until the new copy is in place

## The problem

Three bugs lost a copy in a snapshot's install: [a crash](../bugs/crash-in-an-install-costs-a-copy.md), [a failure](../bugs/failed-install-deletes-both-copies.md), and [a disk that passed for a member](../bugs/later-disk-of-a-survivor.md).
Each earlier fix had covered one window. So every place that removes a replica's data was asked for its proof.

| Place | Proof before | Now |
|---|---|---|
| An install, of the replica's own pairs | That a snapshot had arrived | The snapshot is in place, and a copy from before a recovery is saved |
| An install, of outlived neighbours and remnants | The same; they were erased first | The same as for its own. A broken neighbour still goes first, once the snapshot is durable |
| Starting over after a failed install; the sweep at a start | None | They find a remnant, and leave it |
| A snapshot's files after a failure, or when one is missing | None | A later snapshot is durable; or the catalog calls the keys spare, and they are saved if they predate a recovery |
| Filling a replica that holds only the log | As the first row | As the first row |
| Reviving a shard from a remnant | The operator's order | The same, and a snapshot that cannot be installed is saved first |
| Retiring a replica, trimming a remnant | [The catalog's verdict](deleting-on-proof.md), and [a saved file](unused-copies.md) | Unchanged |
| A drop; the gap of a merge | A committed tombstone | Unchanged |
| Becoming dataless | Two others hold the position; the pairs stay as a remnant | Unchanged, and that also frees an uninstalled snapshot |

The rule: **a copy that loses its log becomes a remnant, and a remnant goes only by the catalog's verdict or in the step that puts a later whole copy in its place.** `node/install.go` lists the steps.

## Options for the old copy

The log and the pairs are in two databases, so after a crash nobody knows whether the ingest took effect.

| Option | Outcome |
|---|---|
| Keep only the snapshot, and retry for ever | One bad block still loses everything |
| Report the replica as broken | An outage that strikes two nodes then counts as two lost disks |
| Keep the old pairs as a remnant, with the log's writes pending | After a crash those writes could be applied over the snapshot's pairs, giving a state that never was |
| The same, without the log's last writes | Simple, but drops writes that the replica had acknowledged |
| A marker in the ingest, outside the shard's keys | Every scan of the engine would have to know it |
| **The same, and apply the pending writes before the ingest** | Chosen. The remnant then has the old pairs or the new, and both are whole. Its age may be understated, which only makes a recovery prefer another copy |

The data is synced before the log goes, so that only unapplied entries are pending. Usually there are none.

**Cost,** by count and not measured: one more sync of the data for a replica that had applied anything since its last checkpoint, and one sync of a folder for a snapshot into an empty replica, since all snapshots are now made durable in the same way.
Until a failed install is settled, the node holds both copies.

**What went.** The install that was not durable, the loop that repeated an install for 5 s, giving a receipt up, and the separate way to start a replica with an unfinished install. One `Group.Resume` serves a start and a retry.
It works in place: reloading the replica for each try would have cut off the leader's next snapshot.

## Telling a survivor's disks apart

| Option | Outcome |
|---|---|
| Check the replica's own copy before a snapshot | Done, but not enough. A longer log is never sent a snapshot, and an uncommitted tail is overwritten by plain appends |
| Give every survivor a new id | The survivor would have to become a remnant and be revived. Its log, missed splits and merges, and logs without data all belong to the old id, so most of recovery would have been rewritten |
| The jump of 2^20 in the term | Two recoveries from one image reach the same term |
| Record on the survivor the gen of its order | Built first, and exact. But it needs cluster version 6, so it did nothing for a shard that the fifth release had recovered |
| Compare the copy's gen with the shard's last recovery | A merge hands that gen to a shard that was never recovered, whose lagging member would be thrown out |
| **The same, if the copy also knows none of the other members** | Chosen. A recovery replaces them all, so no earlier disk passes, and nothing new is stored |

The cost: a member that was away while its shard absorbed a recovered one, and while both others were replaced, is replaced too. It needed a whole snapshot anyway, but its vote is gone until then.
