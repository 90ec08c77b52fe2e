# One port, and leaving a silent coordinator

## Problem

A process serves gRPC (control, Raft, clients) and plain HTTP (file bytes, metrics, profiles). Each extra port is another
listener to secure, another address to advertise and another proxy for the lab. And a paused or cut-off leader closes no
socket, so a caller learns nothing from the connection.

## One port

| Option | Verdict |
|---|---|
| Two listeners | Twice the addresses and proxies. Not built |
| `grpc.Server.ServeHTTP` behind net/http | Marked experimental, and gives up gRPC's own transport with its keepalive and window settings. Not built |
| Finish the TLS handshake, then choose by ALPN | Built. Each server keeps its own transport, and one piece of code checks certificates |

The server prefers `http/1.1`. Go picks by the server's order, and curl and Prometheus offer both protocols, so with
`h2` first their requests would reach the gRPC server. gRPC clients offer only `h2`.

A server's identity is one fixed name that only node certificates carry, not its host name. So standard verification
works unchanged in any language, one node folder serves every machine, and a proxy or address translation in between does
no harm. The price is that one node can pass for another, which matters little, as all are trusted with all data. Doing so by accident
did matter, and [is now checked](broken-paths.md).

Flow-control windows are fixed (1 MiB a stream, 4 MiB a connection) and the read buffer is 4 KiB, to bound memory with
hundreds of connections. These were chosen by reasoning and have not been compared with the defaults.

## Noticing silence

| Option | Verdict |
|---|---|
| gRPC keepalive | The client's interval cannot go under 10 s. Kept only to clear dead connections |
| A short deadline on each attempt | Cannot tell a paused leader from a call that reads a large manifest, and does nothing for streams |
| A health check with a deadline beside each call | On a full, slow link the answer queues behind data, and a healthy leader would be dropped |
| Count the bytes that arrive, and ask for some when none do | Built |

A call that has heard nothing on its connection for half a second sends a health check, and gives up after two more
seconds of silence. Silence is counted in ticks, so a caller that was itself paused blames nobody. In the package's
tests, the whole case of losing a leader to a black hole and another to a crash took 2.6 s, and a 4 s call to a healthy
leader was left alone. On a real local cluster, `longshore jobs` answered 2.6 s after the leading coordinator was paused
and 2.5 s after it was killed, elections included (one run each).

A leader that can send but not hear, and keeps sending, is not noticed this way; the session's own timeout covers that.
