# A backup waited for good for a dead node, beside others that had its piece

- **Found by** seed 8 of `TestPromisesHoldUnderFaults`, in one of about six runs.
- **How it showed.** A backup with a rate limit paused at 5 of 6 tables, with "the node does not answer", for over two minutes after that node had been declared gone. It did not take a new cut.
- **Cause.** A piece left a silent node only by the rule that moves work to whoever would finish sooner. A node whose speed is zero takes no work by that rule, and a speed is measured only while a node copies.
  One whose last copy had moved no bytes for a while therefore never took another piece. It still counted as able to, so the cut was not given up.
  That run did not log its nodes' speeds, so the match is by symptom; the unit test shows the fault.
- **Fix.** A node whose copy fails owns no waiting piece, so any holder may take those, whatever its speed.
- **Tried: every idle node's speed of zero counts as unknown** (5fe5b076). When the share itself hung, `status` then named the stall after about 57 s, not 41. Idle nodes presumably began the stalled pieces again, which counts as life.
- **Tried: the rule for silent nodes alone** (822e36f7). A second reader showed that a piece then stays for good with a node that answers but fails.
- **Tried: that, and a node that finishes a piece forgets a speed of zero** (a6e69a4e). One that had finished nothing still took none.
- **Tests.** `TestAnIdleNodeThatLastMovedNothingTakesAFailingNodesPiece`, `TestADeadNodesPieceGoesToAnIdleNodeWhateverItsSpeed`, `TestAFailingNodesPieceGoesToANodeThatHasStoredNothing`.
