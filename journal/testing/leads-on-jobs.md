# Leads on jobs and `status`

Each had been seen once, or only read. "By reading" means that nothing was run for it.

## Fixed

| Lead | Entry |
|---|---|
| Among 300 restores, none ended and the standing backup stopped | [Shared waits](../bugs/splits-starve-every-job.md), [a shared queue](../bugs/commands-queue-behind-restores.md), [other jobs' small shards](../bugs/small-restores-starve-every-job.md), [an overloaded leader](../bugs/many-restores-overload-the-leader.md) |
| A sound successor was called failing after one handover | [The pause is the leader's](../bugs/failed-handover-keeps-a-node-failing.md) |
| Two `node maintain` commands wait for each other | [They take turns](../bugs/two-maintenances-wait-for-each-other.md) |
| Many jobs' lists make `status` too large | [A budget in bytes](../bugs/ended-jobs-keep-their-lists.md) |
| `status` does not show a half-finished upgrade | It has a row for that, which `TestARollingUpgrade` checks. It is no problem, since each step of an upgrade waits until there are none |
| Absent nodes keep their share of a rate limit | Fixed earlier: only live nodes count. On real processes, every table served 15 s after the crash |
| A drain and one crash may leave a moving replica without a share | [That fix](../bugs/leaving-replica-gets-no-share.md) goes by the shard's state, however it came about. By reading |

## Not reproduced

**15 of 1,017 shards were unavailable a minute after the faults in that run of 300 restores.** Two runs after the fixes listed the shards about once a second, through 45 faults and 23 drains. None was ever unavailable, and all 1,195 jobs ended.
Their large writes were limited to 10 and 18 MB/s to fit the disk, so they had far fewer shards. In the first run, no job ended, so 300 writers never stopped.
A new half of a split that starved processors keep from electing is listed as unavailable. Among 400 restores, gets also failed while merges waited for [an overloaded leader](../bugs/many-restores-overload-the-leader.md). That either was the cause is a guess.

**A shard that deletes had shrunk under 1 MiB did not merge within 60 s.** On three and on six nodes, 16 such shards each merged within 3 s, also after all nodes had crashed or one had been away.
The first try did seem to fail, because it waited for the count of shards to fall. The pair had merged, passed 1.5 times `--shard-size 2MiB`, and split again into sound halves.
The scripts in use at the sighting had that size and that check, so this probably explains it.

**A key did not serve for 20 s behind a slow leader.** `lab chaos --trial 'slow syncs'` passed 12 runs of 12, at a load average of 150 to 250. Four each had the two seeds that had failed, 460118 and 500040.
In all, one node's syncs took 2 s, for 12 to 18 s. The longest time from a put to the next success on its key was 8.8 s, among keys with over ten. The missing seconds of [the first failure](../bugs/slow-leader-keeps-writing.md) stay unexplained.

**A node stayed failing after a crash loop.** Seed 510025 passed three runs. Verdicts are logged now: each run had one spell of failing, of 17 to 20 s, and no relapse. [The cause](../bugs/failed-handover-keeps-a-node-failing.md) is still inferred for that run.

**Shards doubled up beside a failing node.** Seed 510030 passed three runs. One logged a failing node, as [the fix](../bugs/failing-node-doubles-up.md) had inferred, and its simulation still fails without the fix.
On real processes, a node was added beside a failing one, with 14, 18 and 30 tables. No shard was seen doubled up, with the fix or without it, so that does not confirm the cause.

## Run for the first time

**Shifting leads between zones** had run only in a model. Six real nodes restored 1.2 GB, with one zone's two starved of processor time, on a build that printed each shift.
That zone gave away 13 leads in 63 s. The job ended with at most 1.12 times the mean of leaders, and every replica verified. The gain was not measured.

**"Two open cases of the standing backup, found by reading"** was a note that cited an entry with one open case. [That entry](standing-backup-and-runbook.md) does have two faults that were found by reading, and its history has no other, so they are probably meant:
`--full` beside a standing backup, and two clusters' alternating points. Both are fixed. Their tests pass, as do five independent reproductions of faults in standing backups.

## Slow, but right

**`--shard-size 12KiB` made 1,324 shards and merged them to 662.** A smaller run repeats it: 113 shards became 55, with 168 moves, and the fourth release does the same.
The planner makes no shard under 1 MiB, so it aims at exactly that. Tiny files shrink when they are rewritten, so each shard measured about 0.9 MB, and all had to pair up before the job could end.
On 10,000 tiny tables, that took 92 moves and 2.1 s of a job of 4.6 s. With `--shard-size 1536KiB` nothing merged, and the job took 4.3 s.
The planner's floor was not raised to that: it would change every small backup's plan, and so cancel jobs that an upgrade finds half planned, for that small gain.
A later run, of 10,000 tiny tables on six nodes, made 55 shards and moved 110 sealed replicas to merge them. Every table was open after 1.3 s, and the job ended after 5.1 s, within P4 and P5. Every replica verified.

**147 hidden tables waited 20 to 30 s after a disk was emptied.** Repair goes through shards by id, which puts the open ones first, and each node takes only a few copies at once.
Those shards have clients' writes on two disks, while hidden ones can be loaded again, so that order is the safer one.
A run with 3,000 tiny shards on three nodes repeats it. Of 1,098 hidden tables, 1,077 opened within 6 s of the loss. The other 21 waited 108 s, until some 1,900 open shards had been repaired.
The job named the shard and the node throughout, and every table verified. On six nodes, no table waited in one run. The order is unchanged, so such tables can wait for a whole node's repair.
A later run had 400 shards of 1.5 MB on three nodes, and a disk was emptied with 143 tables hidden. They opened steadily, the last within 15 s, and every replica verified. With so few shards, none waited long.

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
