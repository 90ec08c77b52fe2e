# A coordinator whose disk was stuck never heard of a revocation

- **Found by** an independent test of credentials.
- **How it showed.** It gave a revoked operator its heap profile 38 s later, and stopped only when its disk was thawed.
- **Cause.** A coordinator that knew a leader relied on the catalog's log, which waits for the disk.
- **Fix.** Coordinators always ask each other, and refuse a name before they store it.
- **Cost.** Two small calls a second for each coordinator.
- **Test.** `TestACoordinatorLearnsRevocationsWithoutItsLog`.
