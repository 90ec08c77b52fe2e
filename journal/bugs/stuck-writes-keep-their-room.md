# Two stuck writes held up a node's other large writes

- **Found by** the developer of [the bound on writes](../cluster/large-writes.md), as its cost.
- **How it showed.** Two writes of 16 MiB, or one on a small node, that waited for a stalled shard kept all the room for writes, for up to 30 s.
- **Cause.** A write that only waited for its commit counted as being worked on. Behind that, one shard could also take the host's whole budget for proposals.
- **Fix.** After 2 s, a write counts among the waiting calls, as a forwarded one does. One shard gets two thirds of the budget for proposals.
- **Cost.** Others wait those 2 s. Several stalled shards can still fill the budget for proposals, of 34 to 256 MiB. A proposal that may yet commit cannot be evicted, so that is the bound on memory at work.
- **Tests.** `TestAStuckWriteMakesRoomForOthers` in `internal/transport/rpc`, and `TestAStuckGroupLeavesRoomForOthersProposals` in `internal/replication`.
