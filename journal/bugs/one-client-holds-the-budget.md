# One client could hold a node's whole budget

- **Found by** two independent tests of clients.
- **How it showed.** A client that was paused with 16 large gets in flight made the node refuse all plain gRPC calls and all large reads for about 50 s. With no fault, 500 plain callers that retried a table under restore
  made a fresh node refuse 86% of small puts; with the coordinators down, eight sufficed. Nothing was lost.
- **Cause.** Three things shared one pool of bytes. A reply held its bytes until it had left, and a request while it arrived, which takes as long as the caller likes. A read set aside its table's recent reply size, 20 MiB at first,
  even while it only waited for the catalog. And a request that declared no size counted as 20 MiB, and so queued behind both.
- **Fix.** Bytes on their way are counted apart from bytes that are worked on, and one connection gets half of the room for them. A read takes room only around the fetch of its value, or around one try at the leader.
  Every request is admitted by its real length, from the five bytes that gRPC puts before it, so the `longshore-request-bytes` header is gone. [The first design](../cluster/admission.md) took that length to be out of reach;
  the two methods that read it are exported, on a type that is internal to gRPC, so an upgrade of gRPC that changes them fails every test of `internal/transport/rpc`.
- **Rejected.** Closing a connection whose replies make no progress: a slow reader says nothing for as long as a mebibyte takes, so it cannot be told from a paused one, and its writes would get unknown outcomes.
  Half of the one pool for each connection: on a node with the least budget, one 16 MiB reply already leaves no room for another. Lowering the guess after every error: a burst of first reads of large values would be unbounded.
- **Cost.** A node can hold twice its budget more, as requests that wait and replies that are queued; these are not copied as the others are. Under overload a large put can be received and then refused.
  Two paused clients that each have a whole budget on its way still hold up requests over 32 KiB for up to 50 s.
- **Tests.** `TestAPausedReaderHoldsUpNoOther`, `TestAPausedWriterHoldsUpNoOther` and `TestAReadThatWaitsHoldsNoRoomForItsReply` in `internal/transport/rpc`. `TestRepliesCountUntilTheyHaveLeft` required that one paused client block another;
  it now fills the room from five connections.
