# `recover --catalog` overlooked another cluster's nodes that had just started

- **Found by** CI, on a busy machine.
- **How it showed.** `status` named six nodes of another catalog. A moment later `recover --catalog` said that there was nothing to recover, and gave no advice about them.
- **Cause.** A node counted only if it answered a call, and all six calls failed at once. The likely reason is the pause between two dials, which lasts up to a second.
- **Fix.** A node that has said hello in the last 4 s counts too, as it already did for `bootstrap`.
- **Cost.** A recovery is refused for 4 s after such a node has stopped.
- **Test.** `TestANodeOfAnotherClusterCountsFromItsHelloEvenIfItDoesNotAnswer`.
