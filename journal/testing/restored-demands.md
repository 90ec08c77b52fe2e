# Tests that had been weakened, and what CI left out

## The problem

A review of the history found tests that were changed after they had failed, or removed with a redesign. CI also skipped the upgrade from a real earlier program without a word.
Each change was read again by a developer who had written neither it nor the test.

## CI

| Gap | Choice | Rejected |
|---|---|---|
| No upgrade from a real release | The tests build each release with `git archive`. That takes about 20 s for each, and CI fills the build cache in its `compile` stage | A flag with the program's path, as before: a test that needs a flag skips without it |
| Servers had the race detector only in `lab chaos` and the backup tests | The check `servers` repeats some fault tests of `test/e2e` on such servers, in a stage of its own. It took 243 s on a busy machine, and found no race | All of `test/e2e`, which has about 200 tests |
| Silent skips | `gotestsum` runs the tests, and CI ends with those that were skipped and the known bugs that did not show | Failing on a known bug that does not show, since some show only now and then |

The first form of the rolling upgrade waited for a `status` without `node_stalled`. That was the test's mistake: it holds back the only file of a job, so the report is true.
It also tried to restart every node under a backup that could not end, and `node maintain` rightly waited.

The slower servers showed a race in `TestEveryKeptPointOfAStandingBackupRestoresExactly`. If one more point came before the cancel, the test deleted that newest point by hand, and `restore` rightly said so. It now checks that point too.

## Demands

| Test | What had happened | Now |
|---|---|---|
| `TestSixtyFourThousandTables` | It waited for small shards to merge | It demands none at the job's end. Only the ids of rewritten shards and their neighbours may be gone |
| `TestALateReplicaAndTheBackupOutliveTwoDisks` | It waited for the listing after `recover --shard` | It demands no unavailable table at once. 12 runs of 12 passed at a load of up to 170 |
| The tests of a second founding | They waited until every node had heard of the first | The wait is gone, since `bootstrap` does it |
| An idle cluster's restart | It went with the founding hour | `TestAnIdleClusterOutlivesACrashAsBootstrapReturns` |
| A sole coordinator's old disk | It waits for six keepers, rightly | `TestADiskFromWhenItsCoordinatorWasTheOnlyOneDeniesNoTableWhileKeepersChange` does not wait, and demands a right answer or none |
| `TestReadBackSeesWhatAClientWould` | It stopped the janitor | It also reads back during a pass and after it |
| `TestAGroupGoesOnWithoutOneFullMember` | It waits for a status | Unchanged. A put is answered before the status shows it, and the demand after the wait is the same |
| The pacer | Its rewrite lost three tests | Those of a trickle, of work after a pause and of what counts as yielding are back. A link takes 6.6 s to follow a fall in capacity where the old test allowed 2, which is a known issue. The bounds on waits remain the looser ones |

One demand is not restored. A catalog that was founded by mistake used to stop once an old node called, so that it denied none of that node's tables.
Founding now takes an operator's order, and such a catalog goes on serving while `status` names the node: see [founding](../cluster/founding.md).

## The tests of rebuilt catalogs

About 80 went with that design. They are matched here by their histories' names. Most tested its parts, such as traces, leaps and ranks, which no longer exist.

| History | Its test with keepers |
|---|---|
| A stale coordinator survives, having missed creates, drops, splits or merges | `TestASurvivorThatMissedEveryKindOfChangeLosesNone`, `TestAStaleSurvivorAndAnOldNodeDiskLoseNoWrite` |
| It missed all or half of a restore | `TestTheCatalogOutlivesEveryCoordinatorInMidRestore` |
| Tables are on nodes that it never knew | `TestOldCoordinatorsAndAFormerKeeperWaitForNodesThatTheyNeverKnew`, `TestACatalogThatWentOnFromAnOldStateStopsForALaterNode` |
| The catalog from before a recovery returns | `TestCoordinatorsThatWereGivenUpUndoNothingAndLoseNothing`, `TestKeepersThatReturnAfterAForcedRecoveryDoNotHelpTheOldCoordinators` |
| Two recoveries compete | `TestARecoveryNeverPicksBetweenCatalogs`, `TestClonesLeaveALeaderThatIsAtWorkAlone` |
| A recovery is cut short | `TestAnInterruptedForcedRecoveryLeavesTheOldLineageAsItWas` |
| An id is used again | `TestCoordinatorsOnOldDisksNeitherDenyATableNorReuseItsID` |
| A last copy missed a split, merge or drop | The four tests named `TestALastCopy...` |
| The catalog and its shards are both lost | `TestTheCatalogIsForcedAndThenItsShardsAreRebuilt` |

Two have no namesake, and can arise only after a forced recovery that loses changes: a job's id is used again, and a backup succeeded unseen.
