# A rebuilt catalog stopped when a coordinator with lost witnesses joined it

- **Found by** an independent test of `recover --catalog`.
- **How it showed.** One coordinator and five of seven nodes were lost. After the rebuild, nothing answered from the moment that the second coordinator took a seat, so the lost nodes could not be given up. Restarts did not help.
- **Cause.** A rebuilt group grows through two members, which commit only with three witnesses of each. The rebuild makes the survivor forget its witnesses, but the other coordinator kept its own.
  Replacing them needs three of them, or a commit that gives them up.
- **Wrong guess.** That the rebuilt coordinator had kept its witnesses.
- **Fix** (`Host.ForgetWitnesses`, called by `takeSeat`). A coordinator that takes a new seat in a rebuilt group durably forgets its witnesses, after destroying its old replica and before starting the new one.
- **Why it is safe.** The disk then holds no promise, like an emptied one. A copy from before can still be proven by the former witnesses, but has only a replica that the group has left behind, and must ask for a new seat.
- **Rejected on paper.** Withholding the seat while the witnesses are missing. A coordinator without a seat has no current catalog, so it would never learn that they were given up.
- **Cost.** One sync for each such seat. Until it has chosen witnesses again, which takes a second or so if enough nodes answer, a restart of that coordinator waits for every member.
- **Test.** `TestACoordinatorWhoseWitnessesAreLostDoesNotStopTheRebuiltGroup`.
