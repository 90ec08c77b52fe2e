# A copy or prune that overlapped a take-over went on by the old history

**Found by** an independent test of recovery points, by reading.

**How it showed.** The copy brought a foreign point that was never set aside. The prune deleted the rightful point.

**Cause.** Each read the history only at its start.

**Fix.** A copy reads the last entry after each root that it stores, and sets that point aside if the history has been replaced. A prune reads it again before it deletes. One that is paused just after that can still delete a point that a copy has reinstated, but default restores are then refused, and the next copy brings it back.

**Test.** `TestACopyThatIsOvertakenByATakeOverSetsItsPointAside`, `TestAPruneThatIsOvertakenByATakeOverDeletesNothing`.
