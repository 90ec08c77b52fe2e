# `up` founded an empty cluster beside data that had been set aside

- **Found by** an independent test of the catalog.
- **How it showed.** A log cleaner deleted every `*.log` of a stopped local cluster. Each process set its data aside and started empty. `up` called the cluster ready, and `get` said `no such table`.
- **Cause.** Only a process's hello and its copies of the catalog counted as signs of an earlier cluster.
- **Fix.** A process that lists its copies also says whether it has set a cluster's data aside. No command founds a cluster beside one that has.
- **Cost.** To start again after such damage, the operator must move the folders away.
- **Test.** `TestNoClusterIsFoundedBesideDataThatWasSetAside`.
