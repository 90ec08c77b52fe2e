# At an upgrade, an unmounted `packs/` passed for damage

- **Found by** an independent test of the operator's tools.
- **How it showed.** Nodes of an earlier release kept `packs/` on its own volume, and the new release started before it was mounted. Every restored shard counted as damaged, and `status` advised dropping tables that were whole.
- **Cause.** Earlier releases leave no file in `packs/` that marks it as used, and it is rightly empty on a node with nothing restored. So an empty one was accepted.
- **Fix.** In that case the data database is opened to be read, and if one of its tables is in a pack the process exits and names the volume.
- **Rejected.** Pebble's list of attached files is easier to read, but can still name files that were dropped. A node whose tables had all been dropped would then refuse its upgrade.
- **Cost.** One more opening of the database, at the first start of an upgraded node whose `packs/` is empty.
- **Tests.** `TestAnUpgradeWaitsForThePacksThatItsTablesAreIn` and `TestAnUpgradeNeedsNoPacksOnceTheirTablesAreDropped`.
