# A node that had missed a table's creation refused it while the catalog was down

- **Found by** a test that failed now and then, and shown on real processes by an independent test.
- **How it showed.** A node was cut off while tables were created, and the coordinators went down. It caught up, was elected, and answered that it had not heard of the table until the catalog returned. Restarts spread that to other nodes.
- **Cause.** A node serves a table only from the revision that the table names, lest it use a replica that the catalog has given up. Only its own orders or a borrowed record counted. And of several lent records the last one won, not the latest.
- **Fix.** A replica that has applied an order of that revision or later was a member then, which is all that the rule needs. A creation commits such an order. A lent record replaces only an earlier one.
- **Rejected.** Handing the lead over: it would cost an election, and another member may be behind on another table.
- **Test.** `TestANodeThatMissedATablesCreationServesItWhileTheCatalogIsDown`. The choice among lent records has none.
