# Beside a replica with only the log, one lost disk lost a shard

**Found by** an independent test of storage, which showed the damage and suspected the loss. A developer then reproduced that on real processes.

**How it showed.** One member was down, and a full one went on with the log alone. The leader cut its log. The absent member returned, and was killed as it installed a snapshot. With the leader's disk lost, no copy of the data was left, against P7. With one rotten block on the leader instead, no snapshot could be made, and the block was never repaired.

**Cause.** [Going on without the data](../../docs/troubleshooting.md#a-disk-is-full) counts on the absent member's copy. An install replaces that copy, and a crash in its midst leaves none. That is harmless only while two others have the data.

**Fix.** While a voter is dataless, or has not been heard from since this process started, no replica cuts entries that no other voter holds with its data. The absent member then catches up from the log. A first fix kept up to 256 MiB, on the leader only. It passed both scripts, but by reading, a longer log, a restart or a lost lead undid it.

**Cost.** That log grows with the dataless member's, which may take a quarter of that disk's free space. At first it had no limit of its own, and could fill a leader that had less. The leader now keeps to the same quarter of its own, and then refuses the shard's writes and deletes with `disk full`. Drops still work.

**Tests.** `TestTheLogIsKeptForTheOnlyOtherMemberWithData`, `TestALeaderKeepsNoMoreLogForTheOnlyOtherCopyThanItHasRoomFor`.
