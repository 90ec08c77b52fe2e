# After a failback, the first writes were told that the cluster was frozen

- **Found by** an independent test, in plain use.
- **How it showed.** `table wait` returned, and `put` failed with `FROZEN` for up to 0.4 s. Clients do not try that again.
- **Cause.** The freeze ends as the tables open. A node learns of a table with the request, but of the freeze only with its next orders.
- **Fix.** A node says `FROZEN` only if its orders are at least as late as the table's version. Otherwise it says that it is behind, and the client tries again.
- **Rejected.** Opening the tables once all nodes have heard would let one stuck node hold up a promotion.
- **Cost.** A node of a frozen cluster that restarts while the catalog is down may refuse writes as unavailable, and not as frozen.
- **Test.** `TestATableThatOpensAsAFreezeEndsIsNotCalledFrozen`.
