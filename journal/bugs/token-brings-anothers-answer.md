# A limited client could get the answer to another caller's change

- **Found by** reading, in an independent review.
- **How it showed.** A client that sent a token which had been used before got the refusal that was kept for it, with another table's name. After a success, it was told that its own change had been made.
- **Cause.** All callers shared one space of tokens.
- **Fix.** A limited client's change is recorded under a hash of its name, token and request. A repeated drop no longer reports on a listed id whose table has another name.
- **Cost.** It holds from cluster version 7, since a repeat must find its first try under a leader of either release. A limited client whose reply is lost at the very moment of `upgrade finish` has its repeat taken as a new change.
- **Test.** `TestALimitedClientLearnsNothingFromAnothersToken`.
