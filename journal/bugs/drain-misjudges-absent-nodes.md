# `node drain` misjudged nodes that had no session

- **Found by** a tester's reading of the code. Real processes showed both before the fix, and neither after it.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| "Drained" while processes still had the node as a witness | The wait was skipped for a node without a session, as if it had stopped. One broken connection was enough | A node counts as stopped after 10 s without a session | `TestAWitnessThatHasJustLostItsSessionIsStillNeeded` |
| With one of four nodes dead, a drain of another began. It could neither end nor be called off, and the dead node could then not be removed | The guard is part of the catalog, which does not know who is live | The leader also refuses to drain a working node unless three others are present | `TestADrainNeedsThreeOtherNodesThatArePresent` |

**Cost.** Draining or removing an empty node that has only just stopped takes up to 10 s.
