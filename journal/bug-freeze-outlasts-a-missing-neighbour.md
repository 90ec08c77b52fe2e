# A frozen shard stayed frozen through a catalog outage if a leader's node lacked the other shard

- **Found by** an independent reading of [the fix for freezes](bug-freeze-outlasts-the-catalog.md), and then shown with whole nodes around a fake catalog.
- **How it showed.** Two shards were about to merge, one node's replica of either broke, and the catalog went down. If that node led the other shard, the right one served nothing until the catalog returned. Nothing was lost.
- **Cause.** Each leader learned of the other shard only from its own node's replica. The left leader never saw the freeze, or the right leader never saw the refusal.
- **Fix.** The right leader asks the nodes of all its members. The one that leads the left shard commits the refusal. A node vouches for it only if its left replica has applied no order since the freeze, which proves that the refusal came first.
- **Rejected.** Reading the freeze from the catalog's record mends only one of the two directions.
- **Left.** If the left shard has applied a later order too, only the right leader's own node can tell. That takes the catalog coming back and failing again, beside the broken replica.
- **Cost.** One new call between nodes, made only after 4 s of a freeze.
- **Test.** `TestAFrozenShardServesAgainThoughALeaderLacksTheOtherShard` in `internal/node`.
