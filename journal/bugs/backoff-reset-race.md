# Cutting gRPC's back-off short could crash a process

- **Found by** reading the code, and shown under the race detector by a test that called it, on a fake clock, just as 300 channels went idle.
- **Cause.** `ResetConnectBackoff` walks the channel's map of connections without its lock. We called it only while the channel was failing, but a failing channel can go idle at that moment, which deletes from the map.
- **Fix.** gRPC's back-off is a constant 10 ms, and the pool spaces dials itself, up to a second. `Reconnect` ends that pause.
- **A wrong guess.** We first raced it against closing the pool, which is safe.
- **Tests.** That test failed without the fix and passed with it, but is not kept: with so many timers on a fake clock the race detector itself crashed in 3 runs of 12. The linter now forbids the call,
  and `TestFailedDialsAreSpacedUntilReconnect` in `internal/transport/rpc` checks what replaces it.
- **Cost.** None.
