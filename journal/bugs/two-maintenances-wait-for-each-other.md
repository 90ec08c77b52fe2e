# Two `node maintain` commands waited for each other

- **Found by** a reading of the code, and then on real processes.
- **How it showed.** Two nodes that share a shard were announced before either was safe to stop. Neither command returned.
- **Cause.** Each check took the other node to be about to stop, although its operator had been told not to stop it.
- **Fix.** A check counts on a node whose last answer was "do not stop". The first to be called safe loses that mark under the same lock, so the other goes on waiting. A new leader has no marks, and counts on neither until it has answered one.
- **Cost.** None.
- **Test.** `TestTwoNodesThatAwaitMaintenanceTakeTurns`.
