# Leads on jobs and `status`

Each had been seen once, or only read. "By reading" means that nothing was run for it.

## Fixed

| Lead | Entry |
|---|---|
| Among 300 restores, none ended and the standing backup stopped | [Shared waits](../bugs/splits-starve-every-job.md), [a shared queue](../bugs/commands-queue-behind-restores.md) |
| A sound successor was called failing after one handover | [The pause is the leader's](../bugs/failed-handover-keeps-a-node-failing.md) |
| Two `node maintain` commands wait for each other | [They take turns](../bugs/two-maintenances-wait-for-each-other.md) |
| Many jobs' lists make `status` too large | [A budget in bytes](../bugs/ended-jobs-keep-their-lists.md) |
| `status` does not show a half-finished upgrade | It has a row for that, which `TestARollingUpgrade` checks. It is no problem, since each step of an upgrade waits until there are none |
| Absent nodes keep their share of a rate limit | Fixed earlier: only live nodes count. On real processes, every table served 15 s after the crash |
| A drain and one crash may leave a moving replica without a share | [That fix](../bugs/leaving-replica-gets-no-share.md) goes by the shard's state, however it came about. By reading |

## Not reproduced

**15 of 1,017 shards were unavailable a minute after the faults in that run of 300 restores.** Two runs after the fixes listed the shards about once a second, through 45 faults and 23 drains. None was ever unavailable, and all 1,195 jobs ended.
Their large writes were limited to 10 and 18 MB/s to fit the disk, so they had far fewer shards. In the first run, no job ended, so 300 writers never stopped.
A new half of a split that starved processors keep from electing is listed as unavailable. That this was the cause is a guess.

## Slow, but right

**`--shard-size 12KiB` made 1,324 shards and merged them to 662.** A smaller run repeats it: 113 shards became 55, with 168 moves, and the fourth release does the same.
The planner makes no shard under 1 MiB, so it aims at exactly that. Tiny files shrink when they are rewritten, so each shard measured about 0.9 MB, and all had to pair up before the job could end.
A floor of 1.5 MiB should avoid that. It was not tried: it changes every small backup's plan, which cancels jobs that an upgrade finds half planned, and it gains only time.

**147 hidden tables waited 20 to 30 s after a disk was emptied.** Repair goes through shards by id, which puts the open ones first, and each node takes only a few copies at once.
Those shards have clients' writes on two disks, while hidden ones can be loaded again, so that order is the safe one. By reading.

## What a right answer needs

| Behaviour | Why no fix removes it |
|---|---|
| Progress goes back when a node is lost with the leading coordinator | Only that node knows what it had loaded, and that may have to be loaded again. The earlier figure would count work that may be gone |
| A replica counts as missing until it has reported to a new leader, or after a seal | Silence is no proof of a copy. `status` and `node maintain` would call a second stop safe |
| A failed table names only some of its bad files | A load stops at the first, and its message claims no more. `inspect --check` reads them all |
| The shard beside a bad block is reported as damaged | It is only if its own part fails to read, so its clients would fail too |
| A huge stuck job of the second release holds every name | Only the manifest that cannot be read has its names: see [the entry](../bugs/huge-stuck-job-holds-all-names.md) |
| `verify` exits with 1 if a table is dropped meanwhile | Status 0 says that each selected table was verified. After a replacement, its name has data that was never read |
| `node maintain` waits for late replicas at the job's rate limit | Stopping sooner leaves shards with one copy. Loading faster breaks the operator's limit, which `job limit` lifts |
| A replacement can hold requests for over a second | Old shards must commit their fences before the new tables answer. That takes as long as starved processors need |
| Writes behind a leader with 2 s syncs time out for about 9 s | A write that it has begun to store may yet commit, so it cannot be refused. The handover needs syncs too, and deposing at the first slow one would depose without end where all disks are slow |
| A node that fails only under work holds shards up after each probation | Only work shows whether it is mended. The probation doubles, up to 8 minutes |

The last two were not measured again. The seed that showed the slow leader now draws another trial.
