# A node that slowed down kept its begun replicas for 30 s

**Found by** an independent test of the changes to moves. It was never released.

**How it showed.** One node's path to the store fell to 4 kB/s in the second pass. The other nodes idled, and the job ended after 31 to 43 s instead of 4.

**Cause.** A begun replica stays if its node will finish it within half a second. To spare nodes that only seemed to stand still, that had been changed to go by the better of the node's present and usual speeds, and the usual speed remembers 30 s.
Those nodes seemed to stand still because a loaded joiner reported no bytes, which [the same change](../restore/placing-once.md) had fixed at its root. So the second rule was a special case without a cause.

**Fix.** The rule is deleted, and the job ends after 5 s. It may cost a few more moves of begun replicas; the [runs on real machines](../scale/full-cores.md) before and after moved about as many.

**Test.** `TestATaskThatIsNearlyDoneStaysOnlyIfItsWorkerWillSoonFinishIt`. It replaces the test that demanded the deleted rule.
