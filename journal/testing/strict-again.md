# Checks that were given back

An independent reading listed tests that had been loosened, deleted or left out of CI, and behind which a real fault could hide. None of the stricter forms has found a bug of the product so far.

## A deadlock was a skip

In a stock build a wait for a mutex stops the simulated clock, whether or not its holder would ever go on. Such a test was skipped.

| Option | Verdict |
|---|---|
| Fail it | Pebble's sound mutexes stop 2 seeds of 18, so a plain `go test` would fail at random |
| Run it again with the overlay | A deadlock that shows one time in ten would pass |
| A stock build makes the overlaid build once, and runs every scenario in that | Chosen. A planted deadlock fails, and slow disks work in a plain `go test`. The first run compiles everything again |

## Marked tests

- A mark ended its test. Now the test goes on, and is skipped at its end unless the rest fails. At first that skip also ended a panic, so the test passed.
- CI named the tests that cannot be built under the race detector by hand, and had missed a marked one. It now runs all tests of such files.
- The test of blame during repair never showed its bug, at 9, 12 or 24 nodes. It is now a plain test that CI runs, and the bug is listed as not yet shown by a test.
- The restart of a very large cluster still needs `-restart-scale`. Its cause is 700 CPU-seconds of elections, so a smaller cluster does not show it, and the full one takes 32 cores for eight minutes.
- A mark whose bug does not show still passes, and CI names it. Failing it would make CI depend on luck, as some bugs show in one run of 25.

## Tests that failed now and then

| Test | Cause | Now |
|---|---|---|
| `TestImportRefusesAnExportThatNeverBeganAndAScanThatFailed` | It dropped the table at the first output, but `scan` reads ahead. If it had both pages by then, it rightly printed everything and exited with 0 | The second page waits for the drop |
| `TestAFailedReadOfTheLogBreaksNoReplica` | It takes 6 s, and 29 to 100 s under the race detector, whose own code is 60% of the profile. The race build also turns on Pebble's invariants, which overwrite each freed block byte by byte | It runs without the detector, with the same limits |
| `TestANewSet` | To force a checkpoint it logs over a thousand entries, one at a time. At a load of 400 each took 140 ms, and it ran out of the three minutes that all its steps shared | It sends them a hundred at once, with the same limit. Under the race detector it then took 58 to 86 s at loads of 50 to 150 |

## Stricter again

| Subject | Now |
|---|---|
| A broken path and a frozen disk on real processes | CI runs both trials, without the race detector. They passed 24 runs of 24 at loads of 110 to 470 on 32 cores |
| True pauses and signals | `test/e2e/pauses_test.go`: a leader wakes to a queued get and put, every process stands still in a restore, and a paused leader gets SIGTERM |
| Standbys and rollbacks under the race detector | The check `raced_switches` |
| Merges under load | Two of the ten are first called off by the nodes, and their late order must be refused |
| A promotion's bounds | The shape is watched every 10 ms, not 100. If shards split or merge across the success, the bounds must hold just before it or just after |
| Replacing in mid-upgrade | The simulation runs at versions 5 and 6, and real processes of the fifth and sixth releases are mixed with new ones and killed |
| Hot tenants under faults | Clients only wrote the same values again, so no loss could show. One now adds keys, and every confirmed one must be there. Only a rolled-back disk may keep data |
| A standby's costs | CI runs 300 points. It compares the mean and the greatest lag between fifths, and bounds the lag at 15 s. The greatest varied by 23% while the test looked only every 5 s, and was 6.8 to 7.9 s in seven runs that looked every second. Disks and the cache of the catalog's log still grow over so few points, and are not judged |
| The table of faults | Its limit had been raised from 5 to 15 minutes for all rows, though only patches over slow links passed 5. It is 5 again, and [those](../bugs/patch-never-ends-on-slow-links.md) are a known bug |
| A power cut just after an empty disk has joined | A new test's file had overwritten this test. It is back, unchanged |
| A take-over that went by the oldest data | The rule is gone: a take-over refuses the times of all earlier owners, whatever was restored. `TestATakeOverRefusesTheTimesOfAllEarlierOwners` holds it to that |
