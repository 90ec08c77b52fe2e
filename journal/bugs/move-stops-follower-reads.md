# A move off two full disks kept their followers from serving reads

- **Found by** an independent test of [reads without an election](no-reads-without-an-election.md).
- **How it showed.** Six nodes. Another program took every byte of the disks of a shard's two followers, and the coordinator ordered a move off them. Once the leader was killed, no key could be read, though no client had written.
- **Cause.** A move logs an order for the shard and some changes of members. The followers stored those, and stuck in the sync of the data that applying the order needs. Four things then kept them from serving:
  1. Nothing watched that sync, and the log still took writes, so the disks never counted as stalled.
  2. Any unapplied order counted as changing every key.
  3. So did any unapplied change of members.
  4. A follower showed its unapplied entries to readers only between writes, and only once its disk counted as full. The move can come a beat sooner.
- **Fix.** The sync is watched as an apply is, and a host with a stuck apply tries follower reads. An order that holds only a gen changes no key: all it can do for a read is end a freeze. A change of members
  counts only if it changes the quorums, since a read counts only voters. A follower shows its entries before it applies any on a full disk, and before it applies one that needs a sync on any disk.
- **A stale read that this also rules out.** A follower showed its entries before it published the members that it had just applied. For that instant a read could count the earlier voters. It was found by reading, and never seen.
- **Wrong guess.** That the third cause was the only one. Mending it alone changed nothing, and without the fourth 2 runs of 9 still failed.
- **Cost.** A follower decodes its unapplied entries once more for each order or change of members. New leaders gain too: they serve early reads beside such a move.
- **Tests.** `TestAFollowerThatIsStuckApplyingServesReads`, `TestFollowersServeReadsBesideAMoveThatHasChangedNoVoter`, `TestOnlyMovesOfVotersChangeQuorums`,
  `TestOnlyTheOrderOfAMoveLeavesEveryKeyAlone` and `TestATailIsShownWithTheVotersThatPrecedeIt`.
