# Nodes of a replaced cluster went on serving after they were refused

- **Found by** a review of the stated limits.
- **How it showed.** By reading: nodes that were cut off while an operator founded a new cluster still acknowledged their clients' writes, which the new cluster never had.
- **Cause.** Only a refusal after a forced recovery told a node to stop. One for another cluster, or for tables that a recovery had lost, did not.
- **Fix.** Those refusals end the node's run too. It keeps its data, and serves again once its own catalog admits it. A node that is ahead of the coordinators goes on, since they are the ones that must stop.
- **Cost.** A node that is led to another cluster's coordinators, with the same credentials, stops serving until it finds its own.
- **Test.** `TestANodeIsAdmittedOnlyIfTheCatalogHasAllThatItActedOn`.
