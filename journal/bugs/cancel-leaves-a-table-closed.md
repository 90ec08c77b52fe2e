# A cancelled replacement left an old table closed while one of its shards was down

- **Found by** an independent reading of the code, and then a test.
- **How it showed.** After `job cancel`, the table's healthy shards stayed unavailable as "being replaced", though the manual said that a cancel ends the wait.
- **Cause.** The cancel still waited for the table's fences. They guard nothing then, since the name keeps its meaning.
- **Fix.** The cancel opens the table at once, and waives those fences so that no later change counts them as its own.
- **Cost.** None. It holds from cluster version 5 on.
- **Test.** `TestACancelInMidSwapOpensOldTablesThatHaveAShardDown`.
