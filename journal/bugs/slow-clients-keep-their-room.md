# A few paused or slow clients held up a node's large requests

- **Found by** the developer of [the fix for one such client](one-client-holds-the-budget.md), as its cost.
- **How it showed.** Two connections that each had a budget on its way left no room for any message over 32 KiB. That lasted 50 s if they were paused, and for ever if they still answered pings.
  Small replies held no ticket, so each connection could also leave 65,536 of them queued.
- **Cause.** Room was only ever given back by its holder. With bounded memory and any number of clients, no division into shares can do: room must be taken back.
- **Fix.** A call that finds no room starts a watch of 2 s, and as many of the messages that outlast it are evicted as that call needs (`rpc/transit.go`). An upload is refused, with nothing changed.
  gRPC cannot drop a queued reply, so that connection is closed. The oldest connections are spared, so that slow clients cannot keep each other from ever finishing.
  One small reply in 64 is followed, and counts for all 64 in room that the node's connections share.
- **Trial.** Three clients were paused amid gets of 8 MB. Another's get and put each failed after 15 s. With the fix, none of 484 gets failed, and the slowest took 3.7 s.
- **Rejected.**
  - A deadline or least rate for each message: it fails a lone client on a slow link, who harms nobody.
  - Evicting by age alone: 256 MiB take over 2 s to leave at 1 Gbit/s, so a merely busy node would close sound connections. Hence nothing is evicted while the holders together carry 4 MiB/s.
  - Spilling to disk: gRPC holds a reply's buffer, and a full or frozen disk would stop requests.
  - Counting small replies since the socket last took bytes. This was built, and its test with a client that never read did not get that client closed. Headers are not flow-controlled, so bytes still leave.
- **Cost.** Others still wait 2 s. A slow reader that is evicted loses its connection, and its writes in flight get an unknown outcome. A client that keeps a connection busy can shield stalled messages on it.
- **Tests.** `TestManyPausedWritersHoldUpNoOther`, `TestManyPausedReadersHoldUpNoOther`, `TestOnlyTheLatestSlowConnectionsAreEvicted` and `TestSmallRepliesThatAreNeverReadAreBoundedForTheNode` in `internal/transport/rpc`.
  The first replaces a marked test whose made-up holders had no connection to evict. `TestRepliesCountUntilTheyHaveLeft` now turns eviction off, to check the count alone.
