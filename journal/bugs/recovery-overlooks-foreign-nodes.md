# `recover --catalog` overlooked another cluster's nodes

- **Found by** CI, on a busy machine.
- **How it showed.** `status` named six nodes of another catalog. A moment later `recover --catalog` said that there was nothing to recover, and gave no advice about them.
- **Cause.** A node counted only if it answered a call, and a new check refused all calls between clusters.
- **Fix.** That call may cross clusters. A node that has said hello in the last 4 s counts too, as it already did for `bootstrap`.
- **Wrong guess.** The pause between two dials, which could hide a starting node in the same way.
- **Cost.** A recovery is refused for 4 s after such a node has stopped.
- **Test.** `TestANodeOfAnotherClusterCountsFromItsHelloEvenIfItDoesNotAnswer`.
