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
A later first run, on a crowded machine, spent 151 CPU seconds on compiling, 100 on linking 66 test programs and 50 on `go test`'s own vet. Only fewer packages would lower those.

## CI

- Checks that only need CPU run together, and end before any test that uses real time begins. The tests are compiled in that stage too.
- `test/simulation`, `plan` and `pace` start no goroutines, so they run without the race detector. Any package that is not listed gets it.
- `lab/chaos` and `backupjob` run whole clusters under the race detector. They take turns, so that their peaks never add up.
- `test/e2e` mostly waits, so it runs beside them from the start. So do the other packages, the longest first.

Pinning each check to its own cores was rejected on paper: a cluster's load comes in bursts, and could not use its neighbours' idle cores.
The gain of each change by itself was not measured.

## CI at 16 minutes, of which `test/e2e` took 13

It also failed five full runs in a row, each in another test. These figures are from a machine at a load of 40 to 200, one run each.

| Finding | Change | Gain |
|---|---|---|
| Seven tests with subtests were not parallel themselves. Go runs those one after another before it starts any parallel test, so only two or three of the eight clusters ran | They call `t.Parallel` | They had taken the first 260 s |
| The race detector watched only the test's own program, since the product's binary is built without it. Two typical tests spent 45 CPU seconds there, most of it on generating a backup and parsing an export. That program also serves the store, so its stalls were faults that no test had ordered | Only the tests that run a node or concurrent clients in that program have the detector: 38 of about 200 | `TestSixtyFourThousandTables` takes 46 s, against 139 s in CI. With the first change, each part takes about 290 s |
| Replication's 39 simulated tests ran under the detector, in one process with tests whose beat is 40 ms. Two of them start a worker for every core | They run without it, in the stage that only needs CPU | They take 90 CPU seconds. Under the detector, single ones had taken up to 200 s |
| The parsers of `import` start no goroutines | Their package is listed as pure | 2 s, against 262 s |

A whole run then passed in 783 s beside other work, at a load of 120 to 200. Its longest check was `race`, at 596 s. One before it took 954 s, and failed two tests.

The tests are sorted by what their own text mentions, so a new one needs no entry in a list. One that is sorted wrongly still runs, once.

Two options were not built. Sharing generated backups between tests would have saved under half of the detector's cost. Turning the detector off for single packages, with `-gcflags`, hides their atomic operations from it, and so can make it report races that are none.
