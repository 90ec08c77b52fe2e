# Just after a restore succeeded, a node led more shards than the bound allows

- **Found by** an independent test of jobs, once, and then in 28 of 400 simulated runs with restarts, new nodes and drains.
- **How it showed.** The summary gave a leader skew of 1.20 and three doubled-up shards. A moment later one node led 4 shards against a bound of 3.
- **Cause.** The summary was right. A job does not wait to move doubled-up replicas to nodes that it found absent, so those moves begin as it ends. Moving a leader's replica passes the lead to another member,
  which could be at the bound already. For 10 s after a job, nothing evened leaders out.
- **Fix.** In those 10 s the balancer moves no leader's replica by choice: of two replicas in a zone, one is always a follower. If a drain or repair puts a node past the bound then, leaders are spread at once. 1,500 runs then showed no breach in that time.
- **Not a bug.** Summaries with leader skews of 1.26 to 2.33. The bound is never under the mean rounded up: 3 shards on 7 nodes give 2.33, and 19 on 6 give 1.26. No simulated job succeeded past that bound.
- **Later moves** did the same after those 10 s, in 8 of 200 simulated runs with a new node. The balancer now moves no leader's replica by choice if the lead would fall to a node at the bound. None of 1,000 runs shows it since.
- **What no fix removes.** A node that joins or recovers lowers the mean at once, and an election gives a lead to whoever wins it. Others are then past the bound until leads have been handed on. So the bound is promised for the moment of success. Bytes are evened out afterwards, with no promise, since one shard can outweigh a node's share.
- **Cost.** A doubled-up shard whose only way apart moves some leader's replica waits up to 10 s longer.
- **Test.** `TestLeadersStayWithinTheBoundJustAfterAJob` and `TestEveningOutPutsNoNodePastTheBoundOnLeaders` in `test/simulation`.
