# `verify` failed a shard with "not the leader"

- **Found by** our own benchmarks, twice, on starved cores. One of three runs with a thousand nodes went unverified.
- **How it showed.** After 15 s, one shard's result was "not the leader".
- **Cause,** by reading: `verify` asked only the replica that the nodes' reports name as leader. Those lag when machines are busy. We never learned whether that shard had another leader or none.
- **Fix.** It asks each member in turn. If all say that they do not lead, the result says that none does.
- **Cost.** Two more calls for each try that fails.
- **Test.** `TestVerifyFindsALeaderThatTheReportsDoNotName`. It checks the rule, and starves no processes.
