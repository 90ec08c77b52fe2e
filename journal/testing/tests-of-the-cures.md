# Which test guards each of the fifth release's wrong answers

Each rule below was switched off by one edit, and its test then failed.

| The fault | The test |
|---|---|
| A rehearsal becomes the owner | `TestOnlyATakeOverChangesTheOwner` |
| A clone does | `TestACopyOfAClustersDisksAddsNothingUnasked` |
| A replaced cluster adds to a lagging copy | `TestNoCopyPassesOnTheRightToAdd` |
| A take-over by copy gives the idle cluster's point | `TestNoTimeChoosesBetweenAHistoryAndOneThatItHasReplaced` |
| A killed prune beside a take-over | `TestPrunesAndTakeOversExcludeEachOther`, `TestAFormerOwnersLastPointStaysUntilItIsNamed` |
| `--as-of` passes over a lost root, or a dropped gap | `TestNoTimePassesOverAMissingPoint` |
| The same between an earlier release's roots | `TestNoTimePassesOverAnOldPointThatLeftNoTrace` |
| `--as-of` in the future | `TestATimeThatIsYetToComeIsRefused` |
| Half a copy passes for whole | `TestHalfACopyAwaitsItsNewestPointAfterAnOlderHistoryArrives` |
| A delete times out, and then takes effect | `TestOnlyADefiniteRefusalShowsThatARequestHadNoEffect` |
| A survivor's later disk is overwritten | `TestALaterDiskOfTheSurvivorIsSavedAndReplaced`, `TestALaggingMemberSavesACopyFromBeforeARecoveryAndCatchesUp` |
| A failed or crashed install costs a copy | `TestTheOldCopyOutlastsADamagedSnapshot`, `TestAFailedInstallIsFinishedOnceTheDiskWorks` |
| A copy from before the fourth release's merge or split goes unsaved | `TestACopyFromBeforeTheMigrationIsSavedBeforeItGoes` |
| A catalog went on from an old snapshot | `TestAListedNodeOfAHistoryThatTheFourthReleaseLeftIsRefused` |
| A presumed rename blocks a shard | `TestTheMigrationFencesEveryPublishedShardAndDropsNothing` |
| A forgotten `--replace` is repeated | `TestOnlyJobsThatWereForgottenBeforeTheMigrationMayLackMarks` |
| An unmounted share; a control character in a destination | `TestNothingIsWrittenBeneathABareMountPoint` |
| A second `bootstrap` | `TestAFolderFoundsOnce` |
| A second flag is dropped | `TestNoFlagOfAnyCommandIsDropped` |
| The operator's key is ignored | `TestAKeyThatTheCoordinatorsLackIsNotIgnored` |
| A node's credentials cannot be revoked | `TestANodesCredentialsCanBeRevoked` |
| A lagging mirror lacks a revocation | `TestALaggingMirrorDoesNotStandInForTheRevocations` |

The cures were meant to delete rules. Their ten commits deleted 2,594 lines of the product and added 3,459, so it grew by 865. Only the one on owners and times shrank it, by 219.

Seed 71 of `TestNoChainOfCopiesGivesAWrongPoint` was once seen to fail, and its output was not kept. It then passed 290 runs on four commits, as did seeds 0 to 999, and the likely cause was [found later](../restore/what-a-repository-proves.md#the-model), in the test.
