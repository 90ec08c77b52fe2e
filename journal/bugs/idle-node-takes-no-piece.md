# A backup waited for good for a dead node, beside others that had its piece

- **Found by** seed 8 of `TestPromisesHoldUnderFaults`, in one of about six runs.
- **How it showed.** A backup with a rate limit paused at 5 of 6 tables, with "the node does not answer", for over two minutes after that node had been declared gone. It did not take a new cut.
- **Cause.** A node whose speed is zero takes no work, and a speed is measured only while a node copies. One whose last copy had moved no bytes for a while therefore never took another piece. It still counted as able to, so the cut was not given up.
  That run did not log its nodes' speeds, so the match is by symptom; the test below shows the fault.
- **Fix.** An idle node's speed of zero counts as unknown.
- **Test.** `TestAnIdleNodeThatLastMovedNothingTakesADeadNodesPiece`.
