# A rehearsal or a clone became a repository's owner

**Found by** an independent test of the fifth release.

**How it showed.** A rehearsal restored the newest point and ran production's backup command, or a copy of production's disks resumed its standing backup. Production's backups then failed, restores gave test data, and a prune deleted production's only point. A replaced cluster could also add to a copy that lagged.

**Cause.** Ownership was inferred from a restore, and the right to add was stored where a copy of the disks, or of the repository, has it too.

**Fix.** [Only an operator changes the owner](../restore/owner-by-word.md), for one URL, and each former owner's last point stays.

**Tests.** `TestOnlyATakeOverChangesTheOwner`, `TestNoCopyPassesOnTheRightToAdd`, `TestAClusterKeepsItsRepositoryUnlessAllItsCoordinatorsRebootAtOnce`, `TestAFormerOwnersLastPointStaysUntilItIsNamed`.
