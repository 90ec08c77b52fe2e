# A shard waited for ever for the late replica that could not read the store

- **Found by** an independent test, with `--ready-copies 1`, one node dead, and another without a path to the store.
- **How it showed.** Four of 60 open tables stayed unavailable, while the shards' third nodes were idle and could read the store.
- **Cause.** The leader chooses one late replica to load at once, and prefers a node with no trouble. But it chose only when the shard changed. A node of a paused job has no trouble until it has been chosen.
- **Fix.** A node's shards are looked at again when it gets into trouble with such work. Once every chosen replica has trouble, or a store that crawls, all are chosen. None is released until the shard has data, since only a node that tries can show that its trouble has ended.
- **Cost.** In an outage of the store, both late replicas load first afterwards.
- **Test.** `TestAShardWithoutDataTurnsToTheReplicaThatCanReadTheStore` in `test/whole`.
