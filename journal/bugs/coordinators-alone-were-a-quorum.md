# After a forced recovery without nodes, the coordinators alone were a quorum

- **Found by** an independent test of the catalog.
- **How it showed.** The coordinators were snapshotted before any node had joined. Rolled back to that at any later time, they denied every table, and after one change the nodes deleted their data.
- **Cause.** A list of keepers needed no node, and the rule about most of the nodes then asked for none.
- **Fix.** No list is begun or appointed without a node, and a stored one has no quorum. Empty nodes can keep a forced lineage.
- **Cost.** A forced recovery needs a running node.
- **Test.** `TestAForcedRecoveryNeedsANodeAndTakesEmptyOnes`.
