# One failed handover kept a mended node failing

- **Found by** `lab chaos` seed 510025, with the trial `crash loop`.
- **How it showed.** A minute after its crash loop had ended, a node was still failing and led nothing, so others led 7 shards against a bound of 6.
  Twice its probation had ended, and about 4 s later it was in debt again, as the coordinator's choices of witnesses show.
- **Cause.** After a handover had failed, a leader waited 10 s before each later one in its term, counted from the order. The coordinator allows about 2 s, and blames the successor.
  So the node failed again, the order was called off, and the next began the wait anew, after twice the probation. Handovers are not logged: that one had failed in this run is inferred from those times.
- **Fix.** The 10 s run from the failure. Failed handovers are no more frequent than before, and the shortest probation outlasts the wait.
- **Still too harsh.** An independent test later saw a sound successor called failing after one failed handover. The try's 2 s and the pause of 10 s, less the 2 s allowed, are exactly the debt at which a node fails. A leader now reports the pause after its first failure as its own wait. A node that never takes the lead is named 12 s later than before.
- **Tests.** `TestOnlyThePauseAfterTheFirstFailedHandoverCountsAsQueued` and `TestAFailedHandoverDelaysOnlyThoseThatSoonFollowIt` in `replication`.
