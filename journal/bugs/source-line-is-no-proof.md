# The `Source` line was no proof

- **Found by** an independent test.
- **How it showed.** A move was called off, clients wrote, and a second try left out its backup. The promotion said that the source was frozen at its point, which the manual called the proof that no write was lost.
- **Cause.** `unfreeze` left no trace in the repository until the next scheduled point.
- **Fix.** `unfreeze` has each standing backup add a point at once. A cluster may have none, or lose its store, and must still be able to unfreeze. So the manual prints the line's condition, and calls it no proof. A first try offered a check instead, which compared `As of` with the last freeze. An independent test showed that it passes if the cluster is lost after an `unfreeze`.
- **Cost.** One more point.
- **Test.** `TestAMoveThatWasCalledOffLeavesNoFrozenPointLast`.
