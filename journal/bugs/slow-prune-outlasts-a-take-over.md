# A prune deleted the only rightful point after a take-over

**Found by** a second independent test of the fixes to repositories.

**How it showed.** The store delayed a prune's deletion of a root, which a rehearsal's point had replaced, until a take-over had ousted the rehearsal. The prune then deleted the data too, and succeeded.

**Cause.** It looked at the history only before its first deletion.

**Fix.** It looks again between the roots and the data. If it has been overtaken, it stores the roots again as a copy would, and fails.

**Fixed later.** A prune that was killed with such a request under way [could not do that](interrupted-prune-loses-a-point.md).

**Cost.** One more look at the points and the history in each prune that deletes a point.

**Test.** `TestAPrunePutsBackWhatItDeletedAfterATakeOver`.
