# A standby that could not delete its holds stopped all pruning

- **Found by** an independent test.
- **How it showed.** With the manual's least rights, or a retention policy, the standby left a hold every 10 s. No later point was pruned, and `status` said that nothing was wrong. An outage of the store between storing one hold and deleting the last did the same.
- **Cause.** A release mark covers a whole attempt, so the standby could not mark the old hold without ending the new one, and left it.
- **Fix.** Of one attempt's follow holds only the last point's counts, and prunes delete the others. A higher attempt for each hold would have needed a mark for each too, and attempts are revisions of the catalog, which a later leader could then fall below.
- **Cost.** A standby that goes back to an earlier point, and may not delete, does not hold that one. A prune can then make it compare, but never go wrong. Prunes of earlier releases still count every hold.
- **Test.** `TestAStandbyThatMayNotDeleteLetsOldPointsBePruned`.
