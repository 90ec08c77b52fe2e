# After a zone was cut off, a client's puts kept failing for 20 s

- **Found** [on real machines](../scale/real-machines-third-time.md). Each put failed after 2.5 s, with an unknown outcome.
- **Cause.** A client learned that a node was silent only by sending it a request, and a write that was sent cannot be repeated. So it gave up a write for each node of the zone, long after every shard had a new leader.
  The fewer its concurrent requests, the longer that took.
- **Fix.** Once any request has timed out, a node that has been idle for a second must answer a health check before it gets the next (`route/suspects.go`). Nodes that forward requests use the same code.
- **Cost.** None without timeouts. Amid them, a round trip for each idle node, at most once a second. Writes that are sent before the first timeout still have an unknown outcome.

Sixty nodes with 1,000 shards ran on four cores, and nftables dropped a zone's packets. Old and new clients ran side by side, with closed loops that put to a random table and read the value back.

| Loops | Before: failed puts, and when the last began | After |
|---|---|---|
| 6 | 16; 26.9 s | 6; 1.0 s |
| 24 | 38; 10.1 s | 24; 2.0 s |

In another run they were 11 and 37 before, the last at 22.1 and 9.4 s, and 5 and 23 after, by 1.8 s. That run also read wrong values, since its two load programs shared their keys; the run above gave each its own, and read none.

| Rejected | Why |
|---|---|
| Check every idle connection before each write | A quiet client would always pay a round trip more |
| Ping all connections all the time | Each client would cost every node a message a second |
| Check only the silent node's zone | Routes name no zones, and a rack or a switch is none |
| Have the catalog tell clients who is absent | It knows some seconds later, and may have been cut off too |

**Also seen.** The zone's return saturated those four cores. Requests then waited up to 6, 10 and 18 s in three runs, and in the last some failed. On real machines they waited 0.75 to 2.1 s. It was not profiled.

**Tests.** `TestOnlyOneWriteIsLostToNodesThatFallSilentTogether` and `TestAnotherNodesTimeoutsCostAHealthyNodeFewProbes`.
