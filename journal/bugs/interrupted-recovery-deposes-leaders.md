# An interrupted forced recovery deposed every later leader

- **Found by** an independent test of the catalog.
- **How it showed.** A forced recovery was cut short, and the missing keepers returned. The catalog then lost its leader again and again.
- **Cause.** The recovery closed the old lineage at the keepers, and applied an unchosen record to it, before the new lineage existed.
- **Fix.** One entry in the coordinators' log begins the new lineage, and the old one is closed once the new one has a quorum. A newcomer with a closed copy is passed over.
- **Cost.** None.
- **Test.** `TestAnInterruptedForcedRecoveryLeavesTheOldLineageAsItWas` and `TestANewcomerWithAClosedCopyIsPassedOver`.
