# One returning coordinator disbanded the group that served

- **Found by** an independent test of the catalog.
- **How it showed.** The coordinators restarted without their volumes, and one was tried on its own volume for a moment. The other two got theirs back, and served. When the first returned, they emptied their catalogs, and nothing worked until `recover --catalog`.
- **Cause.** A member without a leader that met another group's leader, even a blank one, marked its own group as disbanded. Greetings spread that mark.
- **Fix.** Only an operator disbands a group. Such a member moves by itself, and only to a group that has a catalog.
- **What failed.** At first a coordinator that stayed out of a blank group kept its catalog where no recovery looked. A recovery now has it save that (`TestARecoveryFindsTheCatalogOfACoordinatorOutsideTheGroup`).
- **Cost.** None.
- **Test.** `TestAMemberThatHasMetAnotherGroupDoesNotDisbandItsOwn`.
