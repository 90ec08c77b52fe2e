# A blank catalog, or staggered snapshots, had last copies deleted

- **Found by** independent tests of the catalog and of storage.
- **How it showed.** Beside emptied coordinators, nodes gave up disks that were unreadable for ten seconds, and deleted them. When coordinators' snapshots were seconds later than nodes', a moved shard's former members deleted its only copies.
- **Cause.** None of a blank catalog's shards is down, and a record that names other replicas shows only that they once had the data.
- **Fix.** [Deleting only on proof](../cluster/deleting-on-proof.md). `recover --shard` can use a former member's copy.
- **Tests.** `TestFormerMembersKeepAShardThatItsMembersLack` and `TestWhatEveryProcessHasSetAsideOutlastsANewCluster` in `test/e2e`, `internal/node/spare_test.go` and `internal/process/custody_test.go`.
- **Cost.** One call to the leader for each batch of deletions, and no space comes back while none leads. A remnant stores where its log ended, and `Salvage.node` needs cluster version 5. Folders that an earlier release set aside must be deleted by hand.
