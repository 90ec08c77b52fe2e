# Nodes that had missed the founding joined a second catalog

- **Found by** a failure in CI, and then by an independent test of the catalog.
- **How it showed.** Everything stopped just after the first table, and the coordinators lost their disks. Nodes with sound disks, which even kept copies of the catalog, then counted as new.
- **Cause.** A node stored the cluster's id with its next orders, up to 500 ms later, and only that id counted as evidence.
- **Fix.** `bootstrap` returns once every node has reported that it has stored the id. It refuses if any process holds a copy of a catalog, with or without an id.
- **What failed.** Two tests were first made to wait for the nodes, which hid the bug. That wait is gone.
- **Cost.** Founding takes up to half a second longer.
- **Test.** `TestBootstrapIsRefusedWhileAnyNodeOfAnEarlierClusterRuns` and `TestANodeOfACatalogThatWasOrderedLaterDoesNotStopTheFirst`.
