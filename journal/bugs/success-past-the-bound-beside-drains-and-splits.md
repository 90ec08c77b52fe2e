# A restore succeeded past the balance bound beside drains, or just before a split

- **Found by** an independent test in which three of six nodes drained, and twice by the lab, just after a success beside writers.
- **How it showed.** A node held 14 replicas where the mean was 10.5. In the lab, one held 1.263 times the mean.
- **Cause.** The other nodes' mean left the draining ones out. The lab's counts were not kept, but 1.263 is 12 replicas of 19 shards on six nodes. A fast node may hold 11 of 18, and one split then gives exactly that, as the simulation confirms. A job did not count the splits that were under way, and nothing held a new one back.
- **Fix.** The maximum of replicas holds for every node by the mean with the draining ones, and so does the summary's skew. The job waits for the drain, which mends that. Moving replicas for it would give up zones for counts that are about to change.
  A job also counts the splits under way as done. For 10 s after it, a split that would put a node past the bound waits, as moves of leaders do. Later ones can still do so until the balancer has moved a replica.
- **Cost.** A restore beside a drain of much of the cluster succeeds only when that ends. Its tables open as before.
- **Test.** `TestARestoreEndsBalancedWhileHalfOfTheNodesDrain` and `TestNoSplitPutsANodePastTheBoundAsAJobEnds` in `test/simulation`.

**A second cause.** On a busy machine the reproduction still failed once: the job counted 13 replicas on a draining node, and the listing just afterwards had 14. By reading, a replica that is leaving counts as held again if it is elected, or its successor restarts. A draining node's replicas now all count until they are removed. The reproduction then passed four runs of four. No test shows this cause by itself.
