# Each queued reply of just over 32 KiB took 1 MiB

- **Found by** an independent test of the limits on requests.
- **How it showed.** Four clients, each with 300 gets of a 34 kB value in flight, took a node to 1.7 GiB. With a value of 31 kB it used 134 MiB.
- **Cause.** Replies were encoded into buffers from gRPC's pool, whose sizes jump from 32 KiB to 1 MiB, and which past that lends any buffer that is large enough. The budget counted only the reply's length.
- **Fix** (`internal/transport/rpc/admit.go`). A reply that the budget counts gets a buffer of exactly its size. The same load now peaks at 136 MiB.
- **Cost.** One allocation for each such reply.
- **Test.** `TestAQueuedReplyTakesOnlyItsOwnSize`.
