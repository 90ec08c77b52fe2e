# A plain recovery loaded another cluster's catalog

- **Found by** an independent test of the catalog.
- **How it showed.** Nodes of a catalog that had been given up were running. `recover --catalog` said that nothing would be lost, and replaced the present catalog by theirs.
- **Cause.** It took the lineage that most nodes followed.
- **Fix.** A recovery goes on only if every running process belongs to one lineage or its ancestors. Otherwise it names the processes of each.
- **Cost.** The operator must stop the nodes of the unwanted catalog.
- **Test.** `TestARecoveryNeverPicksBetweenCatalogs`.
