# A shard that was down failed or held up the keys of other shards

- **Found by** independent tests of batches and of clients.
- **How it showed.** With 107 of 415 shards down, a multi-get failed 225 healthy keys, which it never sent. A forwarded multi-get with one key of such a shard and one unexpectedly large value failed all its keys.
  And a few forwarded multi-gets that waited for a shard stalled the node's other clients.
- **Cause.** Waiting parts kept what working parts need. A part kept one of the request's 64 places between its tries. The request kept its room for a reply until its last part had ended, and only then, with no time left, repeated all parts with more room.
- **Fix.** A part gives up its place after a failed round, or 250 ms. Parts share the room only during their tries, and one that does not fit is repeated by itself.
  A forwarded request that has to wait, read or write, moves its bytes to a pool for waiting requests. If that is full, the waiting keys fail at once.
- **Rejected.** Cancelling the oldest request when others need room: on a slow disk or a busy processor, none would ever finish.
- **Cost.** A node can hold two budgets more. Past that, plain gRPC callers get `UNAVAILABLE` during an election instead of waiting it out.
- **Tests.** `TestShardsThatAreDownKeepNoOtherPartWaiting`, `TestAPartPastItsRoomIsRepeatedWhileAnotherWaits` and `TestMultiGetsThatWaitForAShardHoldUpNoOthers` in `route`; `TestCallsThatWaitForAShardAreBoundedAndLeaveTheBudgetFree` in `rpc`.
