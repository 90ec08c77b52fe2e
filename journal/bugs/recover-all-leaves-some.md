# `recover --shard all` exited with 0 while shards stayed lost

**Found by** an independent test of recovery.

**How it showed.** With one last copy on a node that was away, it rebuilt the other shards and reported success. Only the warning before the question named the rest.

**Cause.** The answer described the shards that were left only in words.

**Fix.** The answer lists them, and the command exits with 1 after rebuilding the others.

**Cost.** One field, `shards_left`.

**Tests.** `TestRecoveringAllShardsFailsIfSomeStayLost`, `TestShardsThatCannotBeRebuiltAreListed`.
