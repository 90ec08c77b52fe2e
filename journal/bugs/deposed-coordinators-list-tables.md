# Coordinators that their clones had deposed listed the old tables

- **Found by** an independent test of the catalog.
- **How it showed.** Clones of the coordinators went on with two of three nodes. `tables` at the originals listed a dropped table, lacked a new one, and exited with 0.
- **Cause.** So that an operator could see what an outage affects, listings needed only the coordinators and one node. Waits, jobs and the lists that nodes copy took the same path. From there, a clone looks just like two nodes that are down.
- **Fix.** Every answer needs the full confirmation, unless its request accepts less. `tables`, `shards` and `jobs` ask so after they have failed, print the list, say that it may be out of date, and still exit with 1.
- **What failed.** Dropping these lists altogether was rejected: they are what an operator looks at before giving up a node.
- **Cost.** In that state the three commands wait for their timeout first, and clients get no list.
- **Test.** `TestListsThatTooFewNodesConfirmSaySo`.
