# `status` did not warn of a needed zone while a dead keeper awaited its replacement

- **Found by** `TestEachZoneMayBeLostInTurnAfterANodeWasDestroyed`, in one of its first four runs on the simulated clock, where its steps follow each other within milliseconds.
- **How it showed.** A keeper had died, and a change of leader had begun its 5 s of grace anew. `status` named the absent node, but no zone as needed. The loss of another zone then left three keepers of six, and the catalog stopped.
- **Cause.** The zones that the catalog needs were counted as if every keeper ran.
- **Fix.** A keeper without a session counts as lost already.
- **Test.** `TestAZoneIsNeededOnlyIfOtherKeepersWouldDoWithoutIt`.
