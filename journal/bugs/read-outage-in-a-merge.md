# An outage of reads during a merge broke all three replicas

**Found by** an independent test of storage.

**How it showed.** For 15 s one file could not be read on any of three nodes, while a shard was dropped and its neighbours merged across it. Each replica broke for good, and `shards` said that no whole copy was left.

**Cause.** The dropped shard's pairs could not be cut out of a file that they shared, and were left for the next claim of those keys. That was the merge, which failed halfway, on every replica alike.

**Fix.** A merge takes the gap with whatever is still in it. Its tombstones hide those pairs, and the retry of unfinished drops removes them, as it does for any drop that meets a failed read.

Waiting in the merge until the read works was rejected on paper: the shard would serve nothing meanwhile, and for ever beside lasting damage.

**Cost.** None.

**Test.** `TestAMergeAcrossADroppedShardOutlastsAnOutageOfReads`.
