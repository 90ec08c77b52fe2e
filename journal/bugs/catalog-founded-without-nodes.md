# An empty catalog was founded with only coordinators as its keepers

- **Found by** an independent test of the catalog.
- **How it showed.** The nodes stopped while `recover --catalog --force` was asking. The order was carried out, and a snapshot of the coordinators from that time later had the nodes delete every replica.
- **Cause.** Only the plan looked for two nodes.
- **Fix.** The founding itself counts the nodes among the keepers that it has chosen. Both commands that found a cluster use it.
- **Cost.** None.
- **Test.** `TestBootstrapWaitsForNodesAndThenChangesNothing`.
