# A cluster that had once been replaced counted as a former owner for good

**Found by** an independent test of the fixes to repositories. The last two cases were its leads.

**How it showed.** A rehearsal took one repository, and the owner took it back. The owner was then refused in an unrelated fourth-release repository, with a false reason. It was also refused at the first URL once that was emptied. A missing `history/` had the same effects, with no other cluster involved.

**Cause.** The catalog's record of a departure could never be undone, and covered every repository with no history, since any might be an old copy.

**Fix.** A cluster that owns the repository again records its return. A repository at whose URL it remembers adding a point is no old copy, and any other refusal of that kind says what is suspected and records nothing. Nor does a lost history whose newest point is the cluster's own.

**Tests.** `TestARehearsalLocksTheOwnerOutOfNoOtherRepository`, `TestAnOwnerThatHasReturnedRefillsItsEmptiedRepository`, `TestALostHistoryMakesNoFormerOwner`. `TestAFormerOwnerOwnsNoRepositoryThatDoesNotNameItsSuccessor` now tries the old copy before the cluster's return.
