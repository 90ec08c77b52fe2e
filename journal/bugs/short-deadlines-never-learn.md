# Clients with short deadlines never learned that a node had gone

- **Found by** an independent test of clients.
- **How it showed.** A client with a timeout of 30 ms asked a table's three former nodes for ever, after they had been replaced. One with a timeout of 1 s that was retrying a missing table
  stayed with the paused node that had answered its retries, for 20 s after the table was made.
- **Cause.** Both lessons were drawn inside a call: a route was looked up again after four failed rounds, and a node was left after 2.5 s of silence. A shorter call ended first, and the next began afresh.
- **Fix.** What a client learns no longer depends on one caller's time. A call that fails has its route looked up in the background, at most once a second. Retries skip a node about which the connection pool is in doubt,
  and the search for the list of nodes outlives the call that began it. Sharing a look-up's answer between calls was rejected: "being restored" must come from a look-up that began after the request did.
- **A wrong guess.** The second test at first passed without the fix, since gRPC's keepalive rescues the client after 20 s. It now counts the calls that are lost.
- **Tests.** `TestShortDeadlinesStillFindAShardThatHasMoved` and `TestShortDeadlinesStillLeaveAPausedNodeThatAnsweredRetries` in `client`.
- **Cost.** While a shard is unavailable, each client that uses it makes up to one more look-up a second.
