# A take-over failed if the upgrade finished while it was copying

**Found by** an independent test of operators' tools.

**How it showed.** `upgrade finish` ran during the first point of a `backup --take-over`. The job failed at its commit, and again when it was resumed.

**Cause.** The take-over counted as used by the job's first attempt, although that had been unable to store a claim.

**Fix.** A job from before `upgrade finish` keeps its take-over until its first point, but only against a repository that still has no history. So it cannot [fire late](take-over-fires-late.md) against an upgraded successor.

**Cost.** Against a successor that has not upgraded, it can, just as during the upgrade.

**Test.** `TestATakeOverFromBeforeTheUpgradeEndedHoldsUntilThereIsAHistory`.
