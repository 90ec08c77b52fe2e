# One paused client with thousands of reads in flight could stop all requests to a node

- **Found by** an independent test of [the fix for the budget](one-client-holds-the-budget.md).
- **How it showed.** A client with 6,000 gets of a 40 kB value was paused, and another's smallest gets were refused for 48 s. With 1,000 they were served.
- **Cause.** A connection had a share of the bytes, but not of the calls. An unsent reply just over 32 KiB held a call and few bytes, so the calls ran out first. A request that had partly arrived held one too.
- **Fix.** A call that waits for its client holds none of the node's calls: it takes one when its request has arrived, and gives it back when its reply is queued.
  And one connection may have only half as many calls as the node, which bounds what it has on its way, and leaves room when its reads wait for a shard.
- **Rejected.** The share of calls alone: two paused clients would still stop everything.
- **Cost.** One connection has at most 320 to 2,048 requests in flight at a node, half as many as before; the rest wait. The first 32 KiB of the messages on their way are bounded for each connection, and no longer for the node.
- **Tests.** `TestAPausedReaderOfManyValuesLeavesCallsForOthers`, `TestACallThatWaitsForItsClientHoldsNoneOfTheNodesCalls` and `TestOneConnectionsWaitingReadsLeaveCallsForOthers` in `internal/transport/rpc`.
