# A node with one read-only volume kept its leaderships

- **Found by** an independent test of [the same fix for frozen volumes](busy-volume-hides-frozen-one.md).
- **How it showed.** A node's `packs/` was a volume of its own, and became read-only. The node counted as away, yet went on leading its shards, so the coordinator knew no leader for them.
- **Cause.** The coordinator discards the reports of a node whose disk is frozen or read-only. The node gave up leading only for a frozen one, or once a write of its own had waited, and its log still took writes.
- **Fix** (`internal/node/node.go`). The node counts as stalled among its peers in both states.
- **Cost.** With a read-only volume on two of a shard's nodes its writes now wait, even if that volume is `packs/` and they do not need it.
- **Test.** `TestALeaderWithOneReadOnlyVolumeIsReplaced`.
