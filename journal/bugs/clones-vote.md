# A cloned or woken process voted with an old disk

- **Found by** independent tests of replication and of membership, on real processes.
- **How it showed.** A refused clone of a node took over when the original died. A node or a coordinator woke from a pause after a copy of it had served. Each then elected a leader with a member that had missed
  a write, and the write was lost. A coordinator's clone beside its original made two catalogs, and one table answered with another's value.
- **Cause.** A disk was judged only when its process started. Proof was never taken back, peers took links from any run of a name, and the catalog took an earlier run for a new one.
- **Fix.** Runs are ordered, and members, witnesses and the catalog refuse all but the latest. [Twins](../cluster/twins.md) has the rule, the options and the cost. `status` and `nodes` name a coordinator's clone, as they did a node's.
- **Also found,** by argument and then in the model and the simulation: an original and its leader confirmed stale reads while the clone took writes, and a new member took a superseded run's vote.
- **Mistakes in the first version,** found by rereading it. A removed coordinator that still ran counted as at work, so a successor of its name could wait for good (`TestARemovedCoordinatorThatStillRunsLetsASuccessorTakeItsName`).
  Beside a broken replica every read waited 50 ms before it turned to the witnesses (`TestReadsDoNotWaitAgainAndAgainForAMemberThatCannotConfirm`).
- **Tests.** `TestSimulation`, `TestAnOriginalThatWakesAfterItsCloneHasServedDoesNotVote`, `TestAnOriginalConfirmsNoReadsOnceItsCloneHasVoted` and `TestANewMemberRefusesARunThatWasSupersededBeforeItJoined` in `internal/replication`
  fail when `TestPlantedBugs` takes a part of the rule out. `internal/coordinator/raftgroup/twins_test.go` and `TestASupersededRunIsNeverAdmittedAgain` cover the owners.
- **Tests that changed.** `TestWithoutWitnessesAWriteNeedsEveryMember` demanded a read from two members with no witnesses, which is the stale read above. It now demands that the read waits, and succeeds once the absent ones are given up.
  `TestAReadOutlivesTheLastFollower` sets its read up in the one path that is left.
