# A backup that started slowly set another job's point aside

**Found by** `TestNothingThatRunsOrDiesHarmsAPoint`, in one of several runs, just after histories were added. No release had the bug.

**How it showed.** The last prune left two points. One had been confirmed, but was not part of the history.

**Cause.** A job read its clock, and only later the history. Another job of the cluster had meanwhile admitted a point, whose root was not there yet. That looked like a misdated point which an operator had deleted.

**Fix.** The clock is read after the history.

**Test.** `TestASlowStartGivesUpNoPointThatIsBeingStored`.
