# `TestADeleteGoesOnBesideAnyFullReplica/restarted` failed now and then

**Found by** CI, under the race detector. On six crowded cores it failed in about one run of three.

**How it showed.** A full member, c, restarted, and then b went away. No delete was taken, as the shard had no leader.

**First guess, which was wrong.** The log spoke of the reserve and of a failed compaction, so it looked like a disk that had filled to its end. But this test's disk only reports a fixed free space. The compaction failed as the test shut down.

**Cause.** The test was wrong. Four nodes are too few for witnesses, so a restarted member needs an answer from each of the others: its disk may be old. The test meant to stop b once c lacked only the log,
and waited until c named one node in `WaitingFor`. That is also true when a has answered and b has not. c then rightly waited for b, which never came back.
In CI's log, b first tried to reach the new c after its power was off.

**Proof.** With b's connections to c held back, the test failed at once, with the same log. With a's held back, it passed.

**Fix.** It waits until c names just a. So b has answered, and the rest is as before. It still fails if a replica that goes on without its data forgets the answers that it had, which is the bug that it is for.

**A second race,** seen once while the tests of full disks were repeated. `TestOneSmallDiskHoldsUpNoLargeValueAndNoLaterDelete` and the test beside it killed a leader, and sent a delete in the same instant.
If the client had yet to read the end of its connection, the outcome was rightly unknown. They now let 10 ms of simulated time pass first.

**A third,** seen once in repeated runs of the package. `TestACopyCountsAsWholeAgainAfterAnOutageOfReads` made a table, began the outage, and counted on a read to fail. But background work could read that table into the cache first.
A pause of 4 s at that point made the read succeed in 12 runs of 12. The test now makes another table if it does, and its checks are as before.
