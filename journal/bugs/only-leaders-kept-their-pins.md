# A node that led none of a cut's shards lost its pins

- **Found by** an independent test of recovery points.
- **How it showed.** With only its leader cut off from the store, a backup of one key started again for ever.
- **Cause.** Such a node was not sent the step that checks shards, and then refused the next as out of turn. Nothing logged that.
- **Fix.** Every node takes that step once, and a node that drops out is logged.
- **Rejected.** Letting nodes skip the step, which would not help those of the earlier release during an upgrade.
- **Test.** `TestACutOfOneShardIsKeptByItsFollowersToo`.
