# A shard that was frozen for a merge served nothing while the catalog was down

**Found by** an independent check of clients' histories, on real processes.

**How it showed.** Two coordinators were killed between the freeze and the commit of a merge, a window of up to 3 s. With every node running, the right shard refused all gets and puts until the
coordinators were back. Nothing was lost.

**Cause.** A frozen shard refused requests until an order from the catalog thawed it, and only the leading coordinator kept the time limit on a freeze.

**Fix.** After 4 s the shards call the merge off themselves. The right one cannot just thaw, since the catalog may have committed the merge and told only the left one. So the left one's log
decides: it takes a refusal of that freeze or the order to absorb, whichever comes first, and the right one thaws only on the refusal. The right one's leader asks its members' nodes for
the refusal ([at first it did not](freeze-outlasts-a-missing-neighbour.md)). A catalog that returns with the merge committed hears of the refusal and revokes it.

Serving only reads from the frozen shard was rejected: they would have to be confirmed by the left shard's group, and writes would still wait.

**Cost.** The shard is unavailable for about 4 s. Data folder format 3 has two more kinds of log entry, and one more field in a shard's state.

**Tests.** `internal/node/frozen_test.go`, `TestARefusalAndItsThawBearOnlyOnTheirOwnFreeze`, `TestACommittedMergeIsCalledOffIfItsLeftShardHasRefusedIt`.
