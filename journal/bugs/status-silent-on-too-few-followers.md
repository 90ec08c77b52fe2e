# No table could be looked up, and `status` did not say so

**Found by** an independent test of the rule that a leader which lacks a coordinator needs most of the nodes.

**How it showed.** Seven of 13 nodes had died one by one, and held nothing. When a coordinator was then stopped, a fresh `get` failed, but `status` listed only the absent processes.

**Cause.** The wait in `coordinator/authority.go` came without a kind of problem.

**Fix.** `too_few_followers` names the wait, the absent nodes that count, and the ways out. Dead nodes that hold nothing still count, since they could follow another catalog.

**Cost.** None.

**Tests.** `TestTooFewFollowersAreAProblemOnlyWhileACoordinatorIsOut`, and `TestStatusSaysThatTablesCannotBeLookedUpAndItsStepWorks`, which takes the step.
