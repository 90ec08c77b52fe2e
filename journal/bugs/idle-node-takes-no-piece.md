# A backup waited for good for a dead node, beside others that had its piece

- **Found by** seed 8 of `TestPromisesHoldUnderFaults`, in one of about six runs.
- **How it showed.** A backup with a rate limit paused at 5 of 6 tables, with "the node does not answer", for over two minutes after that node had been declared gone. It did not take a new cut.
- **Cause.** A piece left a silent node only by the rule that moves work to whoever would finish sooner. A node whose speed is zero takes no work by that rule, and a speed is measured only while a node copies.
  One whose last copy had moved no bytes for a while therefore never took another piece. It still counted as able to, so the cut was not given up.
  That run did not log its nodes' speeds, so the match is by symptom; the unit test shows the fault.
- **Fix.** A node that has been silent for as long as a cut waits owns no piece, so any holder may take it, whatever its speed.
- **A second fix, undone** (5fe5b076). An idle node's speed of zero counted as unknown. It freed the piece sooner, but when the share itself hung, `status` named the stall 16 s later: after about 57 s, not 41.
  Idle nodes presumably began the stalled pieces again, which counts as life.
- **Test.** `TestADeadNodesPieceGoesToAnIdleNodeWhateverItsSpeed`.
