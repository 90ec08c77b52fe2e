# What the fixes left short of the promises (open)

Found by a review of the fixes against the promises and the earlier tests. Four of these had been written into the promises as exceptions, and are taken out again. The fixes stay, since each closed a worse bug.

| Bug | Cause, and what was tried | Tests, expected to fail |
|---|---|---|
| Reboots without a clean stop wait beside a lost zone | [Such a reboot looks like a clone](cloned-witness.md#why-something-must-wait) | `TestAMachineMayRebootAsAZoneIsLost`, `TestMachinesMayRebootInTurnAsAZoneIsLost`, `TestAProcessMayStopJustAfterARebootWhileAZoneIsAway`, `TestACleanStopMakesARebootedWitnessSure` |
| Reads wait without a member and three witnesses | [They could be at work with a clone](cloned-witness.md#two-more-waits-that-stay) | `TestReadsGoOnWithoutAMemberAndThreeWitnesses` |
| Full disks stall a shard, or free nothing | [Backlogs](full-disk-and-crash-stop-reads.md) and [rewrites](deletes-free-no-space.md) need room | `TestADeleteGoesOnWhenWhatAFullDiskHasMissedDoesNotFit`, `TestDeletesFreeSpaceWhenWhatIsLeftOfAFileDoesNotFit` |
| The second release's stuck job of over 1.5 million tables holds every name | [It stored no hashes](huge-stuck-job-holds-all-names.md) | `TestAHugeStuckJobOfTheSecondReleaseHoldsOnlyItsOwnNames` |
| Memory under bursts of large writes | [Mostly the storage engine's copies](bursts-of-large-values.md) | `TestABurstOfLargeWritesStaysNearTheBudget` |

Later, a study of the known issues found that no design avoids the wait after a single reboot, or that of reads. They are stated limits again, as is the second release's job.
Their tests now show that the wait ends as the manual says, and that no answer is wrong meanwhile.
[A second study](../cluster/waits-that-safety-needs.md) gives the argument for each, and fixed the two that had none.

## Tests that had become easier

- `restart` in the tests of replication had come to keep the machine up. It is a reboot again, and two tests that then failed have both forms. [A second reading](unsteady-tests.md#the-changes-to-tests-that-came-with-the-fixes) found more.
- Simulated clients use both kinds of read again. Calls beside a paused client get three tries again, not ten.
- `TestALostMajority` exports with the default timeout again, and a frozen shard has 10 s again.
- The five-node form of `TestOneFullDiskDoesNotHoldUpAJob` is back, beside the seven-node one.
