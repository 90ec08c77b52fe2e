# Test tiers, and CI in stages

## The problem

There was no quick way to test a change: only `test/e2e` honoured `-short`. CI took 21 minutes on 32 cores. It ran its steps one after another,
stopped at the first failure, and ran every package under the race detector, four at a time in alphabetical order. So the compiler and the
simulations competed with tests whose timeouts are real, and the longest packages could start last.

## What the tests cost

One run each, on eight cores of a machine at a load of 30 to 160. Wall times there say little, so these are CPU seconds.

| Package | Plain | With the race detector |
|---|---|---|
| `lab/chaos` | 686 | Not measured |
| `coordinator/backupjob` | 166 | 651 |
| `test/simulation` | 195 | Seven times as long, in a sample of three tests |
| `replication` | 131 | Not measured |
| `storage/engine` | 48 | 209 |
| `node` | Not measured | 196 |
| Spin's models | 119 | |

Every eleventh test of `test/e2e` took 10.5 s on average, and about half a core.

## The quick tier

| Option | Result |
|---|---|
| Skip only in the helpers that start clusters | New tests inherit it, and `node` falls to 2 s. But `transport/rpc` still took 50 s, `replication` 34 s and the simulation 120 s |
| Also skip each test of over about 1.5 s | Chosen. Two tests of `cli` that run a whole cluster stay in, at 3 s each |
| A build tag for slow files | Not built. Most files mix quick and slow tests, and vet would need the tag too |

On two cores of that machine, `taskset -c 30,31 go test -short -count=1 ./...` took 104 s, and 175 CPU seconds. Linking the test binaries was 94 of those.
The very first run, with only the program in the build cache, took 245 s and 340 CPU seconds, at a raised priority. That misses the goal of three minutes.
The wrong guess was that the tests themselves would dominate: they are under a quarter of a first run, so skipping more gains little.

## CI

- Checks that only need CPU run together, and end before any test that uses real time begins. The tests are compiled in that stage too.
- `test/simulation`, `plan` and `pace` start no goroutines, so they run without the race detector. Any package that is not listed gets it.
- `lab/chaos` and `backupjob` run whole clusters under the race detector. They take turns, so that their peaks never add up.
- `test/e2e` mostly waits, so it runs beside them from the start. So do the other packages, the longest first.

Pinning each check to its own cores was rejected on paper: a cluster's load comes in bursts, and could not use its neighbours' idle cores.
The gain of each change by itself was not measured.
