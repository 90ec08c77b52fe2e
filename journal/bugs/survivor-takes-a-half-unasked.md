# An interrupted recovery later rebuilt another shard unasked

**Found by** an independent test of the fixes to recoveries.

**How it showed.** The survivor had missed a split. When the other half's good member started without its volume, that half was rebuilt from the old copy, and the member then deleted the last good one.

**Cause.** A waiting survivor took any neighbour that was lost, at any later time.

**Fix.** It takes only those that an operator has recovered, or of which no copy is known.

**Cost.** Such a half needs its own `recover --shard`.

**Tests.** `TestASurvivorTakesNoLostHalfThatNobodyHasRecovered`.
