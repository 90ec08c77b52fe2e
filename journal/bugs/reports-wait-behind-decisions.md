# Shards that served were listed as unavailable after a very large restart

**Found by** `lab bench many-shards/uneven`, before the fourth release.

**How it showed.** After 150 nodes with 140,000 shards restarted, the last shard was listed as serving after about 54 s. [The nodes had been busy for only 33](../scale/queues-and-blame.md#many-shardsuneven).

**Cause.** The leader's lock went in turn to 2,048 replicas' reports and to a decision about 2,048 shards. In a profile with 21,000 shards, deciding took 4.1 s and taking reports 1.2 s.
So most of the lock's time went to classifying shards by old reports, while the new ones waited, and each shard was classified again for each of them.

**Fix.** A decision comes after the reports that wait when it is due. That is at most one for each node, so decisions cannot starve.

The row ran with a tenth of its bytes and only its last stage, three times each in turn, on a 32-vCPU EPYC virtual machine that ran nothing else. No run read its keys back.
The measured change queued the decision on the mutex that reports queue on. The one that was kept joins their queue itself, which a test can check.

| | Before | After |
|---|---|---|
| Seconds for which the vCPUs waited for their host | 28, 13, 2 | 9, 15, 483 |
| Seconds until every shard is listed as serving | 53, 52, 44 | 30, 29, 39 |
| The restore's seconds | 50, 42, 43 | 40, 44, 50 |

**What is left.** The goal is 15 s, so this stays a known issue. The nodes alone need about 700 CPU-seconds, which is 22 s of this machine. Whether machines of their own meet the goal was not measured.

**Cost.** A decision waits for one round of reports instead of one piece.

**Tests.** `TestADecisionComesAfterEveryReportThatWaits`; `TestEveryShardOfAVeryLargeClusterServesAfterARestart` is still expected to fail.
