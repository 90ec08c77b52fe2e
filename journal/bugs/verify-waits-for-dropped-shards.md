# `verify` waited 15 s for each shard that a drop had removed

- **Found by** an independent test of other fixes, whose recorded histories had slow runs of `verify`.
- **How it showed.** With 24 tables dropped under it, `verify` was still silent 70 s later, on a healthy cluster.
- **Cause.** A span with no shard was tried again like any passing trouble, although no shard ever returns to it.
- **Fix.** It is reported as dropped at once.
- **Cost.** None.
- **Test.** `TestVerifyDoesNotWaitForAShardThatADropHasRemoved`.
