# A take-over from half a copy names the wrong owner

**Open,** as two known issues.

**Found by** a fourth independent test of the fixes to repositories.

**How it shows.** Two clusters have in turn added to a repository with no history. A copy that still awaits the second one's point replaces its history.

- The second cluster is refused. The first one's stale backup succeeds, and becomes the default restore.
- The awaited point is set aside, yet stays the history's newest. Default restores and the finished copy are refused until a second take-over.

**Cause,** from reading. `withAwaited` credits the awaited point to the last cluster that the source knows.

**Failed fix.** [Setting that point aside](gaps-in-remembered-take-overs.md) left the first fault, and caused the second.

**Why it is open.** No other fix was tried so close to the release. Undoing that one would hide from listings that the point was passed over. Refusing the take-over would also block one that ousts the awaited point's cluster. Taking the missing terms from the destination may work, but changes how histories are built.

**Tests.** `TestAFormerOwnerIsRefusedAfterATakeOverFromHalfACopy` and `TestTheRestOfACopyFollowsATakeOverFromItsHalf`, both marked.
