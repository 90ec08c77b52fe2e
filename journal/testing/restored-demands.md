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
| The pacer | Its rewrite lost three tests | Those of a trickle, of work after a pause and of what counts as yielding are back. A link takes 6.6 s to follow a fall in capacity where the old test allowed 2, which is a known issue. The old bounds on waits are back too, and [fail](../bugs/clients-queue-longer-at-a-slow-disk.md) |

A catalog that was founded by mistake used to stop once an old node called, so that it denied none of that node's tables.
Founding now takes an operator's order, and such a catalog goes on serving its own tables. It [again denies no others](../bugs/mistaken-catalog-denies-tables.md).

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

Two can arise only after a forced recovery that loses changes: a job's number is used again, and a backup succeeded unseen. `TestAForcedCatalogSweepsNoBackupAndReusesNoID` has both.

## A second reading

Another developer read the remaining changes, and those above. "Fails if" names a bug that was planted, and that the test then found.

### Restored or added

| Test | What had happened | Now |
|---|---|---|
| `test/formats` | Its limit went from 3 to 5 minutes | 3 minutes. The longest test takes 51 s under the race detector, on four cores of a busy machine |
| `TestReplicasThatMoveInARunningJobAreWhole` | The store stalled for 300 ms | 2 s again |
| `TestAJobEndsHoweverManyNodesAreSlowAndNamesThem` | The clock jumped | It runs through the 11 minutes again |
| `TestEveryKeptPointOfAStandingBackupRestoresExactly` | The split came before a create, which raised a neighbour's size limit | That was a bug of the product. Its fix put the old order back |
| `TestTheLeadersWorkFollowsWhatChanged` | It shrank by a fifth | 10,000 and 40,000 shards again |
| `TestWritesThatKeepAConditionTrueDoNotStarveIt` | A test of the rule replaced it | Both run |
| `TestCopyingStartsBeforeTheLeaderHasFinished` | No request hung any more, so nothing was hedged beside a copying follower | One file hangs while another trickles. Fails if nothing is hedged |
| `TestRefusedNodesReadForALeaderThatHasNotBegun` | Its neighbour had come to set the verdict directly | It is new, and the store really refuses. Fails if a follower never reads for a live leader. With 9 files it did not, since all had been begun |
| The 4 s after forgotten connections | Tests counted calls, and the trial allows 10 s | `TestACallWaitsAtMostFourSecondsOnAForgottenConnection` runs in fake time. Fails if the silence takes 4.5 s |
| `TestFollowersLeaveALeaderThatLooksForOne` | It stopped asking who led, since the lead was handed back between two polls | Nobody is preferred, so it asks again. Fails with its bug put back. Giving no orders at all was a wrong guess: a recovery needs some |
| `TestAnEncryptedRepositoryHidesItsDataAndShowsAnyChange` | It skipped the history's entries | `TestNoChangedByteOfTheHistoryIsBelieved` changes each byte of one copy, and of both. Fails without the checksum. Entries are not authenticated, as the manual says |
| `awaitRejoined` | It excused a stalled job or node at any time | Only while the test holds a file back |
| `TestUpgradeFromTheFourthRelease` | The old program was told its point, and the single backup ended before `upgrade finish` | It chooses the point, and a second backup runs across that command |
| Servers with the race detector | The check `servers` had no test aimed at splits, merges, the catalog's recovery or mixed-up folders | It has one for each. Sixteen more fault tests ran so once, and 12 seeds of replication's simulation, which starts no goroutine. None showed a race. Such a test takes about 50 s, so all would take hours |
| `TestRepliesCountUntilTheyHaveLeft` | It filled whatever room the server had | That room must be twice the budget again. Fails if it doubles |
| Disks in memory | Two packages each had a guard against [a deadlock in Pebble's](../bugs/unsteady-tests.md#two-hangs-in-one-run-on-a-quiet-machine), and five had none | All use `memdisk`, whose test deadlocks without the guard |

### Sound as they are

| Change | Why |
|---|---|
| The trial `between passes` allows for a job that has succeeded | That strike resumes the job itself. The trial still needs a late replica before it strikes, and three copies and every write afterwards |
| Turns at the processor are tested in fake time, one as the best of ten rounds | If work never waits for its turn, no round passes in 200 s. The test on the real scheduler fails if waiting earns no free time |
| Four checkers of a new folder under the race detector | CI's `quick` check runs the test at its full width |
| Five tests of the backup's cut went with its design | Each has a successor in `upload/steps_test.go`. They found 8 of 8 planted bugs, in holds, marks, the order of steps and the leader's checks |
| The governor's least use fell to 0.94 | A disk's is now 0.97. A link gets 0.89 by design |
| `TestSpeedsThatWanderMoveLittleWork` shrank | It has since grown to 150 nodes, and allows 0.13 of the replicas to move, where it allowed all |
| A rolling restart expects `zone_needed` | The list of problems must match exactly, and that one is true with two nodes in a zone |
| The failover benchmark makes 1,024 look-ups at once | They precede the kill, and are not timed |
| The test of late replicas' order was rewritten | It only gained a case. Fails if a long log gives no priority |
| `TestARolledBackDiskIsNeverBelieved` excuses rollbacks that meet a new leader | It demands that they catch up, and ends only once one is caught. Fails if none is. `TestARolledBackDiskDoesNotElectAMemberThatMissedWrites` fails if a recovery waits for nobody |
| Three tests of replication had failed on starved machines | Each passed 8 runs of 8 under the race detector, on one core beside ten busy loops, with stops of 3 s |
| A fault run's last calm may last 30 s | Only if no write was acknowledged, and the last round then strikes again. A cluster that does not recover still fails |

### Tests that were later renamed or removed

A developer who did not write these changes read each one. Nothing was planted for this reading.

| Test | Its successor |
|---|---|
| `TestAClusterFoundedByMistakeRefusesTheOldNodesAndNeitherLosesData` | Keeps every demand, and also that no table is denied beside an old node |
| `TestACopyFromJustAfterARebootIsNotProvenByThree` | It demanded a wait, which a fix ended. Two tests demand what the wait protected: that such a copy lacks no witnessed stamp |
| `TestARecoveryWaitsUntilEachNodeHasSaidWhatItKeeps`, `TestNoCopyIsSpareUntilARecoveredOneHasBeenRead` | Both were expected to fail. A recovery now waits for live nodes, and `TestACopyThatARecoveryDidNotUseIsSavedBeforeItGoes` demands the pairs of every other copy |
| `TestAHalfThatMustWaitIsLeftOutOfARecoverysPlan` | It was expected to fail. The plan must now leave out both halves, and name the node |
| `TestANodesPutsAndItsBacklogsDoNotTakeEachOthersRoom` | It demanded the bug, that room is promised twice. Two tests demand one room, and that waiting puts leave a follower its share |
| `TestASpanIsNotRefilledBesideDamageThatStays` | It demanded a refusal. It now demands the refill, and is expected to fail |
| `TestOnlyTheFirstReaderOfARottenBlockWaitsForASearch` | No get may wait |
| `TestSixNodesInZonesOfThreeAndOneHaveNoWitnesses` | Checks every layout of up to five zones of five |
| `TestTheWaitOfANodeThatWasCutOffAsAZoneWasLostEndsWhenItReturns` | The wait must end while the zone is still away |

`TestANodeOfACatalogThatWasOrderedLaterDoesNotStopTheFirst` had rolled-back coordinators lead while a keeper ran on another catalog's folder, which was [a hole in P13](../bugs/namesakes-excuse-the-keepers.md). It now gives that keeper up first.
A second reader agreed that the old demand was wrong, and asked for a case without that step. One was added, but its foreign node is no keeper.

### Reproductions that the catalog's keepers made impossible to set up

Six histories rebuilt the catalog from one stale coordinator. It had missed a split, a merge, a drop and a new restore, a report, the end of a restore, or the success of a backup.
All six pass on real processes with today's `recover --catalog`. `TestAKeeperThatMissedTheEndsOfJobsASplitAndAMergeUndoesNone` has them in one history, and demands the data where they also accepted a reported loss. It fails if a recovery picks the oldest copy.
`TestAForcedCatalogSweepsNoBackupAndReusesNoID` covers a recovery that does lose changes.

A seventh cancelled a job between publishing and reporting, with two of three nodes paused, which now stops the catalog. `TestACancelledJobCountsTheTablesThatWillStillOpen` has that state, and fails if the cancel does not name the tables that will open.

### The last changes

Every test that changed after d834b1ea was read again. The new tests of namesakes, emptied keepers and recoveries had never been seen to fail, so 22 bugs were planted for them. They found 21.

| Test | Finding |
|---|---|
| `TestARecoveredCopyComesBeforeOneThatWasLeftBehindInAHigherTerm` | It missed its bug, since it marked the outdated copy itself. It now starts from the replicas' logs, and fails without either half of the fix |
| `TestAPointThatACopyPassedOverLeavesAGap` | It had stopped demanding that the source has no gap. That is restored |
| `TestAFormerOwnerOwnsNoRepositoryThatDoesNotNameItsSuccessor` | It no longer demands a refusal after the owner's return, which [a fix ended](../bugs/former-owner-for-good.md) |
| `TestAPathThatResetsBusyConnectionsIsRelayed` | It took 5 s, plus 10 s for each test of the path that gave no verdict. Servers refused the large echo as too long, and under the race detector that refusal beat the reset in 38 of 158 tries. Six in a row would fail it, which is about one run in 5,000. All 900 runs passed. With that check of length lifted, each of 120 runs took under 7 s. Servers [now accept that echo](../bugs/path-test-echo-refused.md) |
