# The `Source` line was no proof

- **Found by** an independent test.
- **How it showed.** A move was called off, clients wrote, and a second try left out its backup. The promotion said that the source was frozen at its point, which the manual called the proof that no write was lost.
- **Cause.** `unfreeze` left no trace in the repository until the next scheduled point.
- **Fix.** `unfreeze` has each standing backup add a point at once. A cluster may have none, or lose its store, and must still be able to unfreeze. So the line now states the check that always holds, which compares `As of` with the time of the last freeze, and the manual calls it no proof.
- **Cost.** One more point.
- **Test.** `TestAMoveThatWasCalledOffLeavesNoFrozenPointLast`.
