# A late replica's log was deleted without proof

- **Found by** reading, during an independent test of [deletion on proof](../cluster/deleting-on-proof.md). It has not been seen on real processes.
- **How it showed.** A replica that had yet to load its pairs deleted its log as soon as no record named it. That log has acknowledged writes, and may be their last copy.
- **Cause.** The node asked only about replicas that held a lease on pairs.
- **Fix** (`heldSpan` in `internal/node/spare.go`). It asks about the keys of such a log too, and keeps the log until they are spare.
- **Test.** `TestALateReplicasLogIsKeptUntilItIsProvenSpare` in `internal/node`.
- **Cost.** None.
