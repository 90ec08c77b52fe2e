# Going back to the fourth release stopped repair

**Found by** an independent test of the core.

**How it showed.** With the coordinators back on the fourth release and the nodes not yet, a lost node left three of four shards on two copies, and `node maintain` then waited on every node.

**Cause.** A node makes way for a new replica only once its old copy of those keys has been judged. The old leader does not know the question, and its error counted as no answer.

**Fix.** That error counts as an answer that proves nothing. The old copy is kept, as after any such answer, and no longer blocks its successor.

**Cost.** None.

**Tests.** `TestUnderALeaderOfTheFourthReleaseACopyIsJudgedAndKept`.
