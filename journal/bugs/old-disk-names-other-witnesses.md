# An old disk was proven by witnesses that a later run never reached

- **Found by** argument when witnesses were designed, and shown on real processes by an independent test of membership.
- **How it showed.** A node ran from an early copy of its disk, and a write was acknowledged. It was then started from a second copy, whose five witnesses had been away meanwhile. They proved it, and the write was lost.
- **Cause.** A proof asked only the witnesses that the disk itself names.
- **Fix.** The members that a run must ask, and the catalog that admits it, remember the runs of each name. A disk accounts for the runs that it has seen itself, and for all those before its last repair. If anyone knows
  another, the disk is not proven, whatever its witnesses say. The run from the early copy had to ask every member, so whichever of them the second copy hears from knows of it.
- **Rejected.** Having witnesses store the set that a disk is changing to, so that the run between must reach that set too. A copy from before the first witnesses has nobody to ask.
- **Tests.** `TestADiskIsNotProvenByWitnessesThatARunNeverReached` and the simulation's forked disks (10 of 200 seeds fail without the fix), `TestADiskMayBeOldUntilItAccountsForEveryRun`, and `model/twins.pml`.
- **Cost.** One small record for each peer, and a list of epochs in each node's record in the catalog.
