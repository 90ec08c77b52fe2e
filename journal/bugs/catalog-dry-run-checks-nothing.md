# `recover --catalog --dry-run` accepted any folder

**Found by** an independent test of recovery and stores.

**How it showed.** It exited with 0 for a missing folder and for a node's, so an operator learnt of the mistake only after stopping the cluster.

**Cause.** The command returned before anything had looked at the folder.

**Fix.** It first checks that the folder is a coordinator's. It does not open the database, since the coordinator may be running and opening can set a damaged disk aside.
So only the real command finds that a coordinator's folder holds no copy of the catalog.

**Test.** `TestTheCatalogIsRebuiltFromOneSurvivor`.

**Cost.** None.
