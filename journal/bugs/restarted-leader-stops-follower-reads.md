# Starting a crashed leader again stopped the reads that its followers were serving

- **Found by** an independent test of [reads without an election](no-reads-without-an-election.md).
- **How it showed.** Two of three disks had no free byte, a delete waited, and the leader was killed. The followers served reads until its process was started again, and then none until there was room.
- **Cause.** A follower served only while its leader's host was out of touch. One that is stuck in a write goes on naming that leader, whose new run does not lead. Besides, one member's no ended a round of questions,
  and the restarted member says no: it is recovering, and has the delete.
- **Fix.** A follower no longer asks whether there is a leader, since its rule is safe at any time. A round goes on while a quorum may yet agree. That is as safe as before: to ignore a no is the same as to lose it on the way.
- **Cost.** While two disks are stalled, a read that reaches a follower takes a round trip there before it is served or sent on to the leader.
- **Tests.** `TestFollowersServeReadsAfterTheirLeaderRestarts` and `TestOneLaterLogEndsNoLeaderlessRound`.
