# Deletes hung once the log of a member without data reached its limit

**Found by** an independent test. It is **open**, but no longer hangs.

**How it showed.** One disk was full and had missed puts, and another node was away. After 0.9 MB of deleted keys, every delete ended with `outcome unknown`, while `shards` said `serving`.

**Cause.** The full member holds only the log, which it may not cut, and refuses entries past a share of its free space. The leader checked only its own room. So it accepted each delete, could not commit it, and withdrew it.

**Fix.** The leader refuses such a write at once with `disk full`, and names the node (`outgrowsNeededLog`). It needs no new message, since that member's log has at least what the leader keeps for the absent one.

**Why deletes still stop.** That log is the only second copy of those deletes. Cutting it would leave confirmed writes on one disk.
The member could delete its old pairs to make room, but they may be a last copy.

**Cost.** Deletes stop an eighth earlier, since the leader's word of the member's room is a moment old.

**Test.** `TestVeryManyDeletesGoOnBesideAFullDiskAndADeadNode` demands the prompt refusal, and is expected to fail on the deletes themselves.
