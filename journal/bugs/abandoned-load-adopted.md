# A rebuilt catalog served an abandoned load in place of a table's real shard

**Found by** an independent test of recovery.

**How it showed.** Two nodes of a sealed piece died during a restore, which loaded the piece again elsewhere. The survivor had missed the restore. After `recover --catalog` the two nodes returned before
the new shard's did, and that piece lost its acknowledged writes, while `status` said that nothing was wrong.

**Cause.** Any copy could fill the keys of an unknown table for which none was in sight, even one that no node knew as published. That was meant for nodes which had stopped just before they heard.

**Fix.** Only a published copy gets a record. Waiting for every known node was rejected, as the real shard may be on nodes that the catalog never knew.

**Cost.** See the end of bug-published-mark-lost.md.

**Test.** `TestAnUnknownTableIsServedOnlyWithAllItsShards`, which had expected an unpublished piece to be adopted.
