# Two disks with no free byte served no reads once their leader had crashed

- **Found by** a review of the fix for [reads beside a waiting delete](waiting-delete-stops-reads.md).
- **How it showed.** Another program took the last byte of every disk, and a shard's leader was killed. No read was answered until there was room.
- **Cause.** Only a leader served reads, and an election stores a vote on two disks.
- **Fix.** While stalled disks prevent an election, a follower serves reads (`replication/leaderless.go`). It asks a quorum whether their logs end no later than its own, which is Raft's rule for votes
  without the promise. Its log then holds every committed write, so it can serve each key that its unapplied entries leave alone. The answers must be as firm as those that confirm a leader.
- **Rejected.** A preallocated log, or a vote kept in a file's name: both need room on a copy-on-write file system, and neither helps a frozen disk.
- **Cost.** Reads wait about 5 s, until the stalls are noticed. A key whose write was under way at the crash waits for room, and all keys do if a drop, split or change of voters was.
  A follower that is caught in a write before its disk counted as full [served nothing, at first](sudden-stall-stops-follower-reads.md). On a full disk, followers decode each entry once more.
- **Tests.** `TestTwoDisksWithNoFreeByteServeReadsAfterTheLeaderCrashes`, `TestFollowersServeReadsWhileNoLeaderCanBeElected` and `TestNoFollowerServesWhatALostLeaderMayHaveChanged`.
  In `TestLeaderlessReadsAreLinearizable` the simulation's clients read by this rule at any follower at any time. 2,700 seeds passed, with 32,000 such reads, and it catches both bugs that were planted in the rule.
