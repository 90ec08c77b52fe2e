# `export --from-disk` ignored a catalog that had been recovered by force

**Found by** an independent test of the catalog.

**How it showed.** After a forced recovery and `recover --shard`, the two folders that were left behind were exported with a present keeper's, as the manual advises. The table passed for whole, and lacked the later writes.

**Cause.** The export read only the catalog of the lineage that the nodes had followed, and a forced recovery begins another.

**Fix.** Every catalog in the folders that has gone on from that lineage also says which replicas were left behind. Names still come only from the nodes' own.

**Cost.** A node that a forced recovery refuses needs `--allow-partial` if it is exported with a folder whose catalog has replaced its replicas.

**Test.** `TestACatalogThatWasRecoveredByForceShowsWhichReplicasWereLeftBehind`.
