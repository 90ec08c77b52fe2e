# Limits that no fix removes

A fault counts as a limit only if the program would see exactly the same in a case where it must behave as it does, or if removing it breaks a promise.
These are arguments, and nothing was run unless that is said. [Waits](../cluster/waits-that-safety-needs.md) have their own page, and so do [faults that a fix could remove](attempts-that-were-not-kept.md).

## A table that opened early is lost with two disks and its backup

Any number of copies can all be lost, so a fix could only raise the number. Such a table has three: two disks and the backup, which [a hold](../bugs/restore-without-a-hold.md) keeps from prunes.
That is as many as a finished table has once its backup is pruned, and two lost disks of one shard are already past what the promises rest on.

`--ready-copies 3` adds a fourth for that time, and gives P1 its first wording back. It was not made the default, by decision: tables would open after 1.03 floors instead of 0.7, and the outage is what a restore exists to end.
So the loss cannot be removed, but the default of two is a choice.

## Inputs that look the same

| Fault | The case that looks the same |
|---|---|
| `import` takes a file that was cut between records, or in its last cell | `k,12` is both a cut of `k,123` and a whole file that lacks a last line end, as ordinary ones do. A cut after a line end leaves even that. Only a count from elsewhere can tell, so `import` prints its own |
| A first backup goes beneath an unmounted share that no table lists | A first backup to an empty local folder |
| A store's writer deletes encrypted points | With the history put back too, the store is as it was before they were added. No key keeps an object from being deleted; the store's retention does |
| It puts another single backup with the same key in one's place | An operator has copied that backup there, which must restore. A repository's point cannot be swapped so: with another point's root in its place, a real restore failed with `is the root of another backup` |
| Given-up nodes that reach only each other go on serving | [An outage of the catalog](../cluster/waits-that-safety-needs.md#nodes-that-were-given-up), during which they must serve |
| `export --from-disk` calls a table whole from two folders that `recover --shard` left behind | The same two folders, if the third disk was lost instead: a recovery writes nothing to stopped nodes. No number of folders rules out that the shard went on elsewhere, so the command says that whole means [as of their stop](../bugs/left-behind-replicas-pass-as-a-majority.md) |
| A recovery loses what only a lost majority had | Those changes were never made |
| `--verify-only` fails a sound table if three nodes share a bad cache | The file is damaged, since a cluster sees the store only through its nodes. With `--mirror` it answers what was asked: whether a restore with those URLs would succeed |
| The time left is wrong | Two jobs with the same past, of which one's store then slows down |
| A cluster with no job names no broken path to a store | That store has been retired. Under a job, a listing that hangs is named: with a proxy that held listings, real processes showed `job_stalled` within 30 s, and the cause within 50 |
| A failed table names only some bad files, or a shard beside a bad block is called damaged | Neither report is false; see [the leads](leads-on-jobs.md#what-a-right-answer-needs) |

## What a promise needs

| Fault | What removing it would break |
|---|---|
| A huge stuck job of the second release holds every name | P2. Its names are only in the manifest that cannot be read, so any name that is given away may be one of them. A cancel frees them |
| One shard that is down holds up its group's change-over | P2. It may only be cut off from the coordinators, and still answer from the old table |
| A join or an election puts a node past the bound on leaders | Availability. A join lowers the mean before any lead can move, and a shard must elect one of the members that are up |
| A late replica's full log still takes deletes, while its shard needs it for a majority | P7 needs each acknowledged delete in that log. P9 needs deletes to go on, since the copy that ends the log may wait for the room that they free |
| A killed upload's objects stay until a job, import or prune | An upload that is only paused looks the same, and may yet store a root that names them |
| `verify` fails if a table is dropped; `node maintain` keeps to a job's limit; a replacement holds requests | [A true exit status, the operator's limit, and P2](leads-on-jobs.md#what-a-right-answer-needs) |

## Features that were never promised

These could be built, so they are no limits in that sense. None was tried, and none has a marked test, since nothing behaves other than the manual says.

| Missing | What does the job today |
|---|---|
| A list of the stores that operators may use | The rights of the processes' user and store credentials |
| A log of reads and writes | Nothing |
| Rotating a repository's key | A new repository |
| Encrypted disks | The volume's own encryption |
| Comparing replicas in the background | `verify`. Replicas can differ [only through a bug](../bugs/check-reads-the-page-cache.md) |
