# An interrupted prune deletes a point that a take-over keeps

**Open.** It is among the README's known issues.

**Found by** a third independent test of the fixes to repositories.

**How it shows.** A rehearsal's point has replaced the rightful owner's only one, and a prune deletes the latter's root. The store delays that request until a take-over has ousted the rehearsal, and the operator interrupts the stuck prune. The root goes, and only the disputed point is listed.

**Cause.** A prune [puts such roots back](slow-prune-outlasts-a-take-over.md) only if its deletions have returned no error, and it keeps them only in memory.

**Why it is open.** No fix was tried: it was found too close to the release for a change to deletion. Putting the root back on an interrupt is not enough, since the deletion may arrive after that, and a killed prune does nothing. The root would have to be saved in the store first, which changes the format.

**Test.** `TestAnInterruptedPruneLosesNoPointThatATakeOverKeeps`, which is marked.
