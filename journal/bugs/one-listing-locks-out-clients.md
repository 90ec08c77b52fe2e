# After one listing with millions of patterns, no client could look a table up

- **Found by** an independent test of access and limits.
- **How it showed.** The listing took 3 s, and the idle coordinator then refused all clients for 30 s.
- **Cause.** The call was charged by its patterns to a rate that all clients share, and could overdraw it without bound.
- **Fix.** A call is charged for 128 patterns at most. Costlier selections take turns table by table, so they use one core, leave no debt, and stop when their callers leave.
- **Tests.** `TestAListingOfManyPatternsIsWholeAndLeavesNoDebt` and `TestACostlySelectionHoldsUpNoPlainOne` in `directory`.
