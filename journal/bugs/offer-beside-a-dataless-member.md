# An offered snapshot replaced the only other copy of a shard

**Found by** an independent test of [the fix before](log-cut-beside-a-dataless-member.md).

**How it showed.** One replica held only the log, and had room again. Another's disk filled, so puts skipped it, and after some deletes it was offered a snapshot. It crashed in the install, and the leader's disk was lost. No copy of the data was left, against P7.

**Cause.** The dataless member counted towards the majority with room, which lets a group skip a full one.

**Fix.** It no longer counts. The full member then gets every entry, and needs no snapshot. The deeper cause, that an install gave up the old copy before the new one was durable, was [fixed later](crash-in-an-install-costs-a-copy.md).

**Cost.** Such a shard refuses puts until the dataless replica has its data, or the other disk has room.

**Tests.** `TestNoMemberWithDataIsLeftOutInFavourOfADatalessOne`, and on whole nodes `TestPutsDoNotSkipAFullMemberForOneThatHoldsOnlyTheLog`.
