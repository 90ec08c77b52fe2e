# A frozen shard stayed frozen through a catalog outage if a leader's node lacked the other shard

- **Found by** an independent reading of [the fix for freezes](freeze-outlasts-the-catalog.md), and then shown with whole nodes around a fake catalog.
- **How it showed.** Two shards were about to merge, one node's replica of either broke, and the catalog went down. If that node led the other shard, the right one served nothing until the catalog returned. Nothing was lost.
- **Cause.** Each leader learned of the other shard only from its own node's replica. The left leader never saw the freeze, or the right leader never saw the refusal.
- **Fix.** The right leader asks the nodes of all its members. The one that leads the left shard commits the refusal. A node vouches for it only if its left replica has absorbed nothing since the freeze, which proves that the refusal came first. A shard's state records how many gens ago it last did.
- **Rejected.** Reading the freeze from the catalog's record mends only one of the two directions.
- **A first fix fell short.** It vouched only if the left shard had applied no order at all since the freeze, so a catalog that came back for one order and failed again left the shard frozen.
  The left shard's bounds cannot stand in for the record, since a split can hide a merge.
- **Cost.** One new call between nodes, made only after 4 s of a freeze. One optional field in a shard's state, whose absence claims nothing.
- **Tests.** `TestAFrozenShardServesAgainThoughALeaderLacksTheOtherShard` in `internal/node`, and `TestARefusalIsInTimeUnlessAMergeCameFirst` in `internal/node/shard`.
