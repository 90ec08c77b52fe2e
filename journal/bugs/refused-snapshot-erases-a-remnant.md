# A snapshot that was never installed erased a kept copy

- **Found by** reading, for the [list of deletions](../cluster/deleting-on-proof.md). It has not been seen on real processes.
- **How it showed.** An empty replica received a snapshot and then refused it, as after a change of term. The node's remnant of those keys was gone, and with it what `recover --shard` would use if the sender were lost.
- **Cause.** `Stage` claimed the keys early, so as to refuse a busy span without breaking the replica. Claiming erased what was there.
- **Fix** (`internal/node/snapshot.go`). It claims early only keys that nothing holds. Otherwise `Install` erases and claims, and the replica starts over if that fails.
- **Test.** `TestOnlyASnapshotThatIsInstalledErasesARemnant` in `internal/node`.
- **Cost.** None.
