# After a pause, a live coordinator could be declared gone

- **Found by** stopping the tests' process for 3 s at random. `TestGoneEndsTheWait` failed.
- **How it showed.** Just after the pause a coordinator listed a running peer as not live, and accepted that it was gone for good, which it must refuse. The peer was removed from the cluster.
- **Causes.** A greeting had a timeout of 2 s by the clock, which the caller's own pause used up. And the check behind `recover --gone` took the last greeting's timeout as proof, without asking again.
- **Fix.** The timeout is counted in four steps, of which a pause is one, as it is [for nodes' sessions](paused-leader-blames-nodes.md). A coordinator is greeted afresh before it is declared gone.
- **Cost.** `recover --gone` takes 2 s longer for a coordinator whose address is silent.
- **Tests.** `TestACoordinatorThatAnswersAgainIsNotDeclaredGone` in `quorum`. No test pauses a coordinator for the steps. The test that failed is unchanged.
