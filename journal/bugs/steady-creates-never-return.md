# A steady flow of creates never returned

**Found by** an independent test of the fix in bug-empty-table-left-no-trace.md, which had caused it.

**How it showed.** With 1,000 creates a second on a healthy cluster, they hung, or said that their shard could not commit.

**Cause.** Each create gave its shard a new order, and only the latest order can be completed. The next always came before the report on the last.

**Fix.** One task of the leader orders the traces of all the creates that are waiting, and lets that order complete before it gives the next.

Holding late fences back in the catalog was rejected on paper, as stored logs would replay with other gens.

**Cost.** A create may wait for one earlier order. At 1,000 a second the median was 59 ms, in one run on a busy machine.

**Test.** `TestCreatesSucceedWhileMoreArrive`, on real processes.
