# Jobs apart from the leader

## The problem

`leader` had 234 methods in 52 files, and a backup's run embedded it, so any job could reach anything. Jobs took the
leader's lock in 80 places, by `unlock := l.rlock()` and a later `unlock()`, and kept their own state under it. Of 271 commits
that added a bug report, 113 touched that package. A standby and a rollback are further kinds of job.

## Options

| Option | Why not |
|---|---|
| Export `Lock` and `View` | Moves the files and changes nothing: a job can still hold the lock across I/O, or forget to release it |
| Give jobs snapshots of the catalog alone | They also need the nodes' reports and the records that the catalog changes in place. Copying those for each look costs all shards |
| Run each job as a state machine in the leader's loop | The decisions already are pure (`restore`, `backupjob`). What is left is I/O that waits: stores, and streams to nodes |
| **Pass the view to a function** | Chosen. A hold of the lock is a block of code, and the view is in scope only there |

## What came of it

`jobs.Leader` has 18 methods: 3 on the leadership, 10 on the catalog and 5 on other processes. `leader` has 156 left.
The estimate had been that each kind of job uses about 20 of the leader's methods; the two share most of them.

Each kind keeps its runs under a mutex of its own, which is taken after the leader's lock and never before. Starting and ending a run
both happen inside one reading of the view, so the catalog cannot change between the look and the act, and neither needs the write lock any more.

Probes of the store stayed with the leader, since they travel on the nodes' sessions, and a drain uses them too.

The move saved no lines.
