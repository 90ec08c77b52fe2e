# A take-over from half a copy names the wrong owner

**Found by** a fourth independent test of the fixes to repositories.

**How it showed.** Two clusters had in turn added to a repository with no history. A copy that still awaited the second one's point replaced its history.

- The second cluster was refused. The first one's stale backup succeeded, and became the default restore.
- The awaited point was set aside, yet stayed the history's newest. Default restores and the finished copy were refused until a second take-over.

**Cause.** The new history credited the awaited point to the last cluster that the source knew. A plain copy into a lagging history did the same, and so did a source whose newest root was rotten.

**Failed fix.** [Setting that point aside](gaps-in-remembered-take-overs.md) left the first fault, and caused the second.

**Fix.** No history is built from a source that has none and cannot show its newest root. The copy is refused, and the code that guessed is gone.
A refusal had been rejected before, since it blocks a take-over that is meant to oust the awaited point's cluster. But that never worked: the destination went on awaiting the point. The error says how to give the point up, and the take-over then does oust its cluster.

**Cost.** Such a copy must wait for its source even if all the points are one cluster's. Two tests of what it used to store went with the guess.

**Tests.** `TestATakeOverWaitsUntilItsSourceShowsItsOwner`, `TestHalfACopyNamesNoOwnerInAHistoryThatLags`, `TestATakeOverNamesNoOwnerFromADamagedRoot`, `TestHalfACopyOustsTheOwnerOfAPointThatItHasGivenUp`.
