# One verdict for each disk, node and shard

## The problem

`health.View` had 86 methods that answer yes or no. Eleven exported ones each combined a node's faults in their own way, and six
overlapped on whether a shard serves. Callers combined those again. Of 100 bug reports drawn at random, 14 came from the leader's
judgement of shards and nodes. A new state, such as a sleeping shard or a stuttering node, would have had to be fitted into each predicate.

## What replaced them

| Subject | Before | After |
|---|---|---|
| Node | `MayLead`, `Steady`, `Staying`, `Dependable`, `MayRepairBeside`, `TakesWrites`, `Failing`, `Overdue`, `Expired`, `Retired`, `DiskTrouble`, and a three-valued `Verdict` | `NodeVerdict`: a set of conditions from one function. Each `Duty` is a constant that lists those which rule it out |
| Shard | `Serves`, `Healthy`, `Full`, `Down`, `Unavailable`, `ServedByLeft` | `Availability`: one of eight steps. `ShardVerdict`, once `Standing`, keeps it with the conditions |
| Disk | Three flags, which nodes and coordinators each put in order | `engine.DiskState`: one of four |

The view's predicates went from 86 to 67, the exported ones from 54 to 38, and all its methods from 243 to 227. The product **grew by 150
lines**, where a review had guessed that 500 would go. The predicates were short, and nearly every difference between them proved to be needed.

A new fault of nodes is now a condition, a line in `verdictOn` and a place in the duties, all in `node_verdict.go`, plus a check in `problems` that names it.
A new state of shards is a step and a case in `availability.go`. A sleeping shard would also need a thought for `Heard`, which takes
a shard with no leader as unheard of until it is unavailable. The leader's list of lagging members is read only by `lags` and `Lags`.

## Options

| Option | Verdict |
|---|---|
| One ordered state for a node | Not built. A node can be failing, draining and under maintenance at once, and the duties disagree on which is worst |
| The cached `ShardVerdict` as the only input about shards | Only a census and `status` use it. It lags by the leader's queue, and publishing, swaps, splits and repair must see the latest reports. Those call `Availability` |
| `Lost` as the lowest step of availability | Not built. It is a proof on which waivers and `recover` rest, and a shard can be lost with most of its members running, as when their disks all missed a split |
| One test write for a disk | Not built; see below |
| A verdict for each replica | Not tried. `Runs`, `Sound`, `CaughtUp`, `Unreadable`, `Unrecoverable` and `Unfilled` remain |

## Differences that are deliberate

- **Absence does not rule out leading.** The plan stays, so a node gets its leads back after a restart.
- **A failing node still takes replicas if too few others can,** or no job would end. It takes no optional work, and leads nothing.
- **Repair counts on a node under maintenance that was told to stay, and `node maintain` does not.** That node [may be waiting for the repair](../bugs/repair-beside-maintenance.md).
- **A write that has waited for a second stops `node maintain`, and starts no repair.** [Only a frozen disk does that](../bugs/maintain-counted-on-a-frozen-disk.md), after 20 s.
- **A real write that has waited for 20 s is reported, and its node is not away.** [All disks may be slow](../bugs/status-missed-outcomes.md).
- **`Down` and `Leaderless` are both unavailable.** Only the first refuses a drop or rename, since only it waits for a node.
- **A lagging member leaves its shard healthy,** so that the shard can move. It stops splits and merges, which need every member.
- **A backup's cut asks `MayServe`,** which ignores how long an election has taken.
- **A disk keeps two test writes.** The engine's goes to a file of its own, so it tells a slow, frozen or read-only disk from a busy database.
  The replication host's goes through the databases, and only while something waits. It finds [a flush that does not fit](../bugs/stuck-data-keeps-the-lead.md), which
  the first cannot, and it is timed by [Raft's own limit](../bugs/frozen-leader-disk.md), which adapts to disks that are slow. "Stalled" and "stuck" are thus about the host's writes, and "full" and "slow" are measures.

## How old and new were compared

[A patch](verdicts-comparison.patch) keeps the old predicates, and compares them with each verdict whenever one is worked out, and with each cached one that a census reads.
It ran in all of `test/simulation`, the coordinator's unit tests, 24 seeds of `test/whole`'s two fault tests, and 37 tests of `test/e2e` about disks, witnesses, maintenance and last copies.
That made at least 38 million verdicts on nodes, 3.6 million on shards, and a million entries of a census. The old checks of nodes in `status` were compared in the short simulations. The disk's state was not compared, and has unit tests.

**One disagreement showed, and only in `test/whole`.** A node that had left with a full disk still could not lead, although nothing else
remembered a disk without a session. That looks accidental, and is kept as `NodeLastSeenFull`.

Three more can be read from the code, and no run showed the first two:

- A shard could both serve and be down, if a replica that can never vote again still had a report of running. It now serves.
- A shard could be down although the one that had absorbed it served its keys. It is now `Absorbed`, as `shards` always said.
- A read-only disk that also hangs stays read-only until it is frozen. It used to be unresponsive as well, so a coordinator on it now tests its log 20 s later.

## Cost

`BenchmarkLeaderAlone`, in CPU seconds, from three runs of each side by side on a very busy machine:

| Work | Before | After |
|---|---|---|
| A restore | 11.3 to 11.4 | 11.3 to 11.9 |
| A zone leaves | 2.5 to 2.8 | 2.2 to 2.7 |
| A new leader hears from every node | 1.8 to 2.1 | 1.5 to 1.9 |
| The first quiet minute | 0.05 to 0.06 | 0.04 to 0.07 |
| All stages | 19.9 to 20.7 | 19.4 to 20.9 |

At first a quiet minute took about 0.09 s, since a whole verdict costs more than one predicate. `status` now works out each node's verdict once, and puts only real problems in words.
