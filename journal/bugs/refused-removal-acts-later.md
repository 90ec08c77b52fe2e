# A refused removal of a coordinator happened afterwards

- **Found by** reading, and shown by an independent test of membership.
- **How it showed.** `node remove C` was proposed but could not commit. A second coordinator then hung, and the command's next try was refused. The first try committed later, and C was gone.
- **Cause.** The list of coordinators is not part of the catalog, so this command had no token to make its refusal final.
- **Fix.** The removal is checked, then its token is committed to the catalog as accepted, and only then is the list changed. A refusal is committed under the token like any other.
  If the check fails at the last step, the command says "outcome unknown". Putting tokens in the list itself would have meant a second table of answers.
- **Test.** `TestARefusedRemovalOfACoordinatorNeverTakesEffect` in `test/e2e`.
- **Cost.** One more catalog write for each removal. While the catalog cannot commit, the command waits where it used to be refused.
