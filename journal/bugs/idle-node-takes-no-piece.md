# A backup waited for good for a dead node, beside others that had its piece

- **Found by** seed 8 of `TestPromisesHoldUnderFaults`, in one of about six runs.
- **How it showed.** A backup with a rate limit paused at 5 of 6 tables, with "the node does not answer", for over two minutes after that node had been declared gone. It did not take a new cut.
- **Cause.** A piece left a silent node only by the rule that moves work to whoever would finish sooner. A node whose speed is zero takes no work by that rule, and a speed is measured only while a node copies.
  One whose last copy had moved no bytes for a while therefore never took another piece. It still counted as able to, so the cut was not given up.
  That run did not log its nodes' speeds, so the match is by symptom; the unit tests show the fault.
- **Fix.** An idle node's speed of zero counts as unknown. A node that has been silent for as long as a cut waits owns no piece, so any holder may take it, whatever its speed.
  The two were written apart, and either passes its own test alone. One of them may be enough; that was not tried.
- **Tests.** `TestAnIdleNodeThatLastMovedNothingTakesADeadNodesPiece`, and `internal/coordinator/backupjob/silent_test.go`.
