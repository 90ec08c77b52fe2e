# Simulating replication

## The problem

`TestFaults` runs real hosts over loopback. It manages a few seeds a minute, a seed fixes the faults but not the scheduling, and it missed
three of eight [planted bugs](old-disks.md#evidence). That was too weak a check for a change to the rule for commits.

## Options

| Option | Verdict |
|---|---|
| `testing/synctest` | It fakes the clock, but the order of goroutines and of maps still varies, so seeds do not replay |
| Pebble on an in-memory file system | It has goroutines of its own, and every restart would reopen it |
| A separate model of the code | Misses the code's bugs. The [Promela models](one-absent-machine.md#the-models) do that job |
| The real `Host` on one goroutine, with its environment and disk passed in | Chosen |

A replica already did its work in rounds, so a round is one event. A call that waits for a replica runs that replica's rounds in place. A crash
is a panic before or after a sync, so it can fall inside a round, and whatever was sent before it still arrives. Real peers judge liveness from
real frames, which a simulated connection delays, holds and drops.

Left out: gRPC and HTTP, Pebble, data races, and the node's own state machine. A stand-in splits, freezes and absorbs through the real effects.
`TestFaults` and `lab chaos` cover the rest.

A seed has 3 to 9 hosts and two spells of faults. Some groups begin with a member that holds only the log. They move, lose disks and serve without an
absent member in that state, and split or merge once it is filled. A seed fails on two leaders in a term, two commands at one index, a history that is not
linearizable, a replica that breaks on a sound disk, replicas that end unequal, or a group that does not become whole.

    go test ./internal/replication -run TestSimulation -sim-seeds 100000
    go test ./internal/replication -run TestSimulation -sim-seed 7 -sim-seeds 1 -v    # every step of one seed

## What mattered

- **Aimed faults.** One kind of spell copies a disk, cuts one member off, rolls another back and leaves those two together, with each step optional.
- **A clock that stops while its process runs.** A cut-off leader otherwise gives up as soon as its followers do, and stale reads never show.
- **Few operations at once on a key.** A paused leader gathered dozens, and checking one history then took over a minute. Four is the limit.

## Planted bugs

`TestPlantedBugs -planted-seeds N` builds the package once with each bug. A run stops at about 20 failures.

| Planted bug | Seeds that failed |
|---|---|
| No recovery on reopening | 21 of 58 |
| No floor | 22 of 77 |
| A joiner trusts any promotion | 21 of 439 |
| Log writes not synced | 21 of 39 |
| Applied index recorded without syncing the data | 21 of 51 |
| A child never recovers | 15 of 3,000 |
| The highest term not adopted | 21 of 2,506 |
| Reads not confirmed | 20 of 899 |
| Promises need no witnesses | 23 of 278 |
| Votes need no witnesses | 1 of 6,000 |
| A leader's own promise needs no witnesses | 21 of 793 |
| A stamp may precede its promise | 21 of 324 |
| A disk is proven without its witnesses | 21 of 163 |
| A disk is proven by any witness | 20 of 1,353 |
| A witness does not store stamps | 21 of 2,430 |
| Absent members are never excused | 21 of 108 |
| An emptied member does not tell what is committed | 5 of 6,000 |
| A member without data sends snapshots | 14 of 3,000 |
| A member without data never stands | 5 of 4,000 |
| A filled member skips its log | 21 of 93 |
| A member that a snapshot fills skips the later entries | 22 of 62, with snapshots that take eight beats. The usual seeds missed it |

The rows come from several versions of the spells. The child that never recovers was once missed in 6,000 seeds, until a spell crashed the
last holder at the moment of the second spawn. The 200 seeds that CI runs would miss the rarer ones, so run thousands after a change.

## What it found

- **A late split stopped a healthy replica.** A parent that had missed a merge and a later split found its child already filled. It stopped that child
  before it looked, and nothing started it again. One seed in about 22,000; the first release has the same code.
- **A follower slept under a leader that had restarted** (seed 2,072,002). The leader's disk was rolled back to before a split, so it joined the new group empty.
  Its one filled follower noticed the restart, then read a late append of the old run and followed it again. The answer to that append would normally draw a
  resignation, but it set off the joiner's recovery and was dropped. The third member was empty too, so nobody could campaign. No write was lost, but the group never served again.
  Answering that one message would have closed one path. Instead, a follower that hears its own leader look for a leader now asks whether it still leads, as it
  does on a pre-vote. Such a member repeats its hello, so it does not matter how the resignation went missing. The rules for votes and commits are unchanged.
  The first guess, a commit held back for witnesses, was wrong: the group one entry short in the report only had a write in flight.
  `TestFollowersLeaveALeaderThatLooksForOne` failed before the change.
- **Witnesses crowded into one zone** too readily; see [One absent machine](one-absent-machine.md#the-simulation).

It runs about 12,000 seeds a minute on eight cores. Seeds 1,000,000 to 1,099,999 passed, with 17 million operations, 680,380 crashes,
131,384 rollbacks, 442,203 snapshots, 116,914 moves, 40,110 splits, 11,169 merges and 40,645 fills.

A second run, of 105,000 seeds from 2,007,000 on, failed in one: seed 2,072,002, above. After the fix, seeds 2,070,000 to 2,075,000 passed; the rest were not run again.

A third run, of 100,800 seeds from 3,000,000 on at commit bd769f8, failed in two. Both were errors in the simulation, so the replication code is unchanged.

- **Seed 3,060,488: the stand-in for a node did not start leaving members.** One voter of a split's new group was cut off before the split, and another's disk was rolled
  back to before it. Both were then moved away, and caught up on the parent by a snapshot, so neither ever applied the split. The stand-in started missing replicas
  only for wanted members, which left one voter of three and no leader to carry out the moves. A real node starts leaving members too, and now the stand-in does.
  The check is unchanged. `TestLeavingReplicasThatMissedASplitStillVote` in `internal/node` covers the real node in that state, and fails if the node is made to skip them.
- **Seed 3,090,487: a restart from one spell fell into the next.** The spell that loses a zone restarts one process at a time, each once its witnesses are sure again.
  A clean stop from the spell before was still under way, and restarted its process 0.36 s after one of its witnesses. With two more witnesses in the lost zone,
  three answered and one was not sure, so the disk was rightly not proven: that witness's disk might have been old. The spell now lets a clean stop finish
  before it takes the zone away. Its demands and time limits are unchanged. Real processes can reach this wait, and it lasts until the zone returns or an operator acts.
  It was missing from [the list of waits](one-absent-machine.md#where-a-group-still-waits) and from the promises, and is now in both. Removing it would weaken the proof of old disks.

`TestSeedsThatOnceFailed` replays both, and failed before these changes. Afterwards 5,000 seeds from 3,200,000 on passed; the 100,800 were not run again.

A fourth run, of 100,800 seeds from 4,000,000 on at 8696c6a, failed in one. By then the stand-in no longer started leaving members of a replaced disk, which review had found too generous.
In seed 4,014,992 all nine processes lose power 0.35 s after one has begun to change its witnesses, and another does not return. The first one's replicas
then wait for the absent process. No answer is wrong. The cause was [a stamp that outlived its disk's repair](../bugs/stamp-outlives-repair.md), and is fixed.

[Twins](twins.md) then joined the faults, so the seeds above now play other histories. In about 45,000 seeds, four failed, none with a wrong answer. Each was an error in when the simulation counts an old disk as repaired.

| Seed | Cause | Change |
|---|---|---|
| 7,005,778 | The twin that was left had been superseded and had not heard yet, and the next spell kept a member away | A disk is old while some host knows a later run |
| 8,014,689 and 8,016,803 | That new condition never came true for a node with no replicas and no witnesses, which calls nobody | It applies only with witnesses, like the spell that needs it |
| 8,020,717 | Witnesses that had missed a run proved a rolled-back disk, which crashed before it had stored its repair. A member then rightly doubted it, with a zone away | An old disk is repaired once it has stored that |

Seeds 10,000,000 to 10,099,999 then passed: 19 million operations, 686,658 crashes, 110,062 rollbacks and 44,518 twins.

[Clones of witnesses](../bugs/cloned-witness.md) and damaged data then joined the faults. Four seeds failed in runs that were cut short to fix them, none with a wrong answer.

| Seed | Cause | Change |
|---|---|---|
| 22,012,052 and 22,026,174 | A process crashed just as it took a sixth witness | [A fix in the product](../bugs/needless-waits-for-witnesses.md) |
| 22,038,353 and 23,000,346 | The stand-in for a node let a later split's half be filled before its parent had applied an earlier merge, and that parent then broke on a sound disk | It keeps the merged range until then, as a node keeps the frozen half. The check is unchanged |

Seeds 24,000,000 to 24,099,999 then passed: 18 million operations, 696,560 crashes, 112,344 rollbacks and 54,413 twins.
