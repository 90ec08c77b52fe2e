# A stopping process kept a leadership that it won after it was asked to stop

- **Found by** reading the code, after `TestAStoppingHostHandsOverAndTakesNothingBack` had failed once on a very busy machine. That failure was not seen again, so the link is likely but not shown.
- **Cause.** The process handed over only what it led at that moment. A handover that was already on its way, or an election, made it leader again, and as the preferred leader it even stood first. Its shards then needed an election when it exited.
- **Fix.** A stopping host stands last, and gives any leadership back at once, as a member without data does (`replication/election.go`).
- **Cost.** None.
- **Tests.** `TestAStoppingHostGivesBackALeadershipThatWasOnItsWay` and `TestAStoppingHostIsLastInLineForAnElection`.

## Two other tests that failed once

`TestAGroupGoesOnWithoutOneFullMember` failed 5 times in 140 with 16 copies on one core. Its beats of 40 ms made a starved member seem absent, so the full one was rightly sent the put.
It could also take a deposed leader for the new one. Both tests now use the real beat, and the tests' `awaitLeader` ignores a leader that has been succeeded.

`TestARemnantGoesOnceItsReplicaIsReplaced` passed over 200 times on a starved core. It was written shortly before nodes learned to report a shard again after deleting its remnant (`trimRemnants`).
With that taken out it fails within 60 runs, so its one failure most likely came before that fix.
