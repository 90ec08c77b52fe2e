# `recover --shard` took an older kept copy while the later one's node restarted

- **Found by** an independent test of recoveries.
- **How it showed.** The node returned, and deleted the only copy of the writes in between.
- **Cause.** Kept copies were ranked first by whether their node was live, and were forgotten when it restarted.
- **Fix** (`internal/coordinator/health/kept.go`). The latest comes first, and the command refuses while its node is away. A node's word counts for as long as it has that disk.
- **Limit.** Only the leader's memory has the list. Of a node that has been away since before that, nothing is known, so the plan says to start such nodes first.
- **Test.** `TestARecoveryWaitsForTheNodeWithTheLatestKeptCopy` in `internal/coordinator`.
- **Cost.** One more call to the leader at each start of a process.
