# A member that had missed its removal kept `recover --shard` out

**Found by** an independent test of recovery.

**How it showed.** One member had been replaced while it was down, and a second was being replaced, when the two other voters lost their disks. The first returned. The shard could elect nobody, yet did not count as lost.
The advice was to give up the node with the only current copy, which then lost writes.

**Cause.** A shard was not lost while any member's list of voters had a majority left, however old that list was. And the last copy was the first member with data, which was the stale one.

**Fix.** While members change, each reports how far it has applied and where its log ends. Only the latest list of voters counts, and the last copy is the one with the latest log.

**Cost.** Three more numbers in reports during a move.

**Test.** `TestAMemberThatMissedItsRemovalNeitherHoldsUpNorJoinsARecovery`.
