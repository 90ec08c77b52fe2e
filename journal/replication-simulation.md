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

A seed has 3 to 9 hosts and two spells of faults. It fails on two leaders in a term, two commands at one index, a history that is not
linearizable, a replica that breaks on a sound disk, replicas that end unequal, or a group that does not become whole.

    go test ./internal/replication -run TestSimulation -sim-seeds 100000
    go test ./internal/replication -run TestSimulation -sim-seed 663 -sim-seeds 1 -v    # every step of one seed

## What mattered

- **Aimed faults.** One kind of spell copies a disk, cuts one member off, rolls another back and leaves those two together, with each step optional.
- **A clock that stops while its process runs.** A cut-off leader otherwise gives up as soon as its followers do, and stale reads never show.
- **Few operations at once on a key.** A paused leader gathered dozens, and checking one history then took over a minute. Four is the limit.

## Planted bugs

`TestPlantedBugs -planted-seeds N` builds the package once with each bug. A run stops at 20 failures.

## What it found

