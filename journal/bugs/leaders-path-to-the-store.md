# One broken path, from the leading coordinator to the store, stops every job (open)

- **Found by** an independent test, with a firewall rule on one coordinator.
- **How it showed.** A standing backup added no point, a standby stopped following, and a planned move waited with its source frozen. The reason blamed the store, which five other processes reached, and advised only a forced promotion.
- **Cause.** The leader alone reads manifests and writes roots. It tests the nodes' paths against each other, and nothing tests its own.
- **Done.** When the leader gives up on a store, the error names it, and says that stopping it lets another go on.
- **Still open.** It should hand over, as it does with a full disk. That needs a call that has another coordinator try the store: if all are cut off, or the store is down, blind handovers would never end.
- **Test.** `TestAStandbyGoesOnThoughTheLeadingCoordinatorCannotReachTheStore` checks the reason and that its advice works. The wait is marked.
