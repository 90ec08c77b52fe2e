# A coordinator kept its damaged folder for ever

- **Found by** `TestWhatWasSetAsideIsKeptOnlyWhileItMayBeNeeded` in `test/e2e`, once [deleting needed proof](../cluster/deleting-on-proof.md).
- **How it showed.** The cluster was whole, and `status` went on listing the folder as `data_kept`.
- **Cause.** A coordinator stored its cluster in `IDENTITY` on a timer of one second. A folder that was damaged sooner had a catalog and named no cluster, so no catalog could vouch for it.
- **Fix** (`bind` in `internal/coordinator/deletion.go`). It stores the cluster as it applies or loads the first state that has one. Nodes already did so before their first order.
- **Rejected.** Deleting folders that name no cluster. One of an earlier release, or whose `IDENTITY` is damaged too, looks the same and may hold last copies.
- **Test.** The one that found it.
- **Cost.** Two syncs in one entry of a coordinator's life.
