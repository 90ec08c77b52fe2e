# The whole system on a simulated clock

## The problem

The real coordinators, nodes and commands met only in real time, in over 300 tests. Those took most of CI's 22 minutes, [failed on busy machines](../bugs/unsteady-tests.md), and kept faults to seconds.
No test noticed when a change made a restore slower. The seeded simulations each modelled the nodes or the catalog.

## The design

`test/whole` runs the product unchanged in a `synctest` bubble. It needed two seams: a dialer for the commands, and a lock id for a disk in memory.

| Question | Chosen | Others |
|---|---|---|
| The disk | `memdisk.FS`, with an undo log for each file | Pebble's `MemFS` has no size, and copies a whole file at each sync. With real folders, the goroutines of a killed process would go on writing to them. Neither was timed |
| A stopped machine's disk | A real folder, saved at the moment of the kill | Keeping it in memory would have needed a second form of every test that copies, damages or exports a folder |
| Isolation | A process for each simulation, with 2 cores and 8 GiB | In one process a panic or a stopped clock ends every test, and the product would size its work by the test machine |
| The tests of `test/e2e` | They stay, and call `simulate`. One set of helpers serves both kinds | Moving them would have copied about 800 lines of helpers |
| The faults | A table of its own, beside the workload and checker of `lab chaos` | Its nemesis could have run here behind an interface of about twenty methods, but each new fault would then need a real form too |
| Pauses | The network stands still, and timers go on | A true pause needs a clock for each process |

### Mutexes

A goroutine that waits for a mutex stops the clock, so nothing may sleep while it holds one. An overlay of three entries in Go's runtime lifts that, and costs one more build of everything: about 190 CPU seconds, and 470 with the race detector.
We expected only slow disks to need it. But a write to a full disk also waits, and three locks of the leader were held across the network; those are now `parallel.QueueLock`. Pebble's own mutexes still stopped 2 of 18 seeds in a stock build, which [therefore no longer runs a scenario itself](strict-again.md).

### What was wrong in the model

- Work takes no time, so a kill at a chosen time only struck between tasks. `CrashAt` ends a process at its nth write. Tests that must strike while a process computes stayed on real processes.
- Without a lock id, every restart passed for a reboot, and three tests of the catalog waited for a node that real ones do not need.
- A read that slept for its link's rate outlasted the close of its connection. gRPC retries without a pause until its reader has ended, so the clock stopped (seed 249).
- The workload lifted only the main restore's rate limit after the faults. The restore of tiny files was paced for 45 s with shared downloads, or 135 s without. Seed 1022 left it under 90 s with a working cluster, and it rightly kept to its limit. Both limits are now lifted, and the deadline is unchanged.
- One moved test restarted nodes before its backup had taken a snapshot. Real commands had been slow enough.

## What it costs

On a shared machine at a load of 50 to 200, in CPU seconds: about 10 for a restore under three minutes of faults, 35 for a seed with the clients of `lab chaos`, and 2.5 for a test of `test/e2e`, which had taken about 10 s of real time.
The profile is flat; measuring shards is the most, at 15%. One core in place of two saved 15%, and was not taken, since it hides races.

## What it found

In its first 500 or so seeds and the first runs of the moved tests: [a catalog that waited for a running node](../bugs/admitted-empty-disk-stops-the-catalog.md), [a client that was slow to replace its connections](../bugs/forgotten-connections-found-in-turn.md),
[a zone that `status` did not call needed](../bugs/dead-keeper-hides-a-needed-zone.md), and [a backup that waited for a dead node](../bugs/idle-node-takes-no-piece.md).

Later, seeds 100000 to 100066 of the 16 tests with random faults gave 1,070 runs, at 21 CPU seconds each; the last seed's final two tests were not started. None was repeated for the count, and two failed.
One was [a backup that found its forgotten connections one at a time](../bugs/forgotten-store-connections.md). The other was the check's: it looked at the balance 0.1 s after a promotion, just after a merge had changed the mean.
That check now allows 5 s, but only if shards were split or merged across the moment of success. Having the promotion wait for merges would lengthen the outage, and another could still begin just after it.

## Planted bugs

Eleven past fixes were undone. `planted.sh` keeps the five that were found, each with only the kinds of fault that matter.

| Bug | Package | Result |
|---|---|---|
| A crash in start-up empties a sound disk | `storage/engine` | Within 2 seeds: damage that no fault explains |
| A corrupt log database ends the process | `process` | Seed 1: it exits by itself |
| A dead connection is kept | `transport/rpc` | Within 16 seeds: a key does not serve for 10 s |
| One full disk pauses a restore | `plan` | Seed 3, once a full disk was among the lasting faults |
| One node's path to the store refuses a restore | `coordinator/jobs/restores` | Seed 2, once that had a lasting fault of its own |
| A link does not tell its address; a leader does not test its unresponsive disk | `replication`, `raftgroup` | Missed in 16 seeds |
| Unmeasured halves; any file may travel whole; claimed names are denied; the choice of passes undoes itself | `node`, `engine`, `coordinator`, `load` | Missed in 8 seeds |

After the standby, rollback and scale work, all five were found again, at seeds 1, 8, 16, 73 and 2. The full disk's had been seed 3: only one seed in ten has that fault, and the layout must suit it too. So `planted.sh` now tries only the seeds with the right lasting fault.

So a few dozen seeds miss most bugs that need a narrow window or a particular layout. The simulation has no check of memory or descriptors, which is how the last one first showed.

## Holding the work

`TestWork` has 6 nodes, 50 tables and 16 MiB, and three times each. Links of 500 KiB/s are the limit. Each task starts on the minute in an idle cluster, so that periodic work falls alike.
The writes to a connection at one instant count as one message, since gRPC batches them by the order of goroutines.

These are the widest spreads over both sizes and all counts, in three rounds at a load of 80 to 190. One round was a stock build pinned to two busy cores.

| Task | Runs | One run | Their median | Allowed |
|---|---|---|---|---|
| Restore | 5 | -1.2 to +2.0%; now and then 4 moved replicas for 3 | 0.6% | 5%, or one replica |
| Recovery point | 5 | -2.2 to +1.3% | 0.2% | 5% |
| Loss of a zone | 7 | -1.2 to +1.9% | 0.4% | 10% |
| Restart | 7 | -5.5 to +2.7% | 1.9% | 10% |
| Its seconds | 7 | -12 to +16%, and once +32% in an earlier round | 3.5% | 25% |

Losing any zone gave two groups of results, 17% apart, by whether the leader was in it. The task now takes the leader's zone.
