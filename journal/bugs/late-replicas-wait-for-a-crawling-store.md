# Late replicas waited for a store that had all but stopped

- **Found by** an independent test, which cut every connection to the store to 4 kB/s once the tables were open.
- **How it showed.** After 60 s, 72 of 78 late replicas were left, although two copies of each were in the cluster. No answer was wrong.
- **Cause.** Bytes still arrived, so the store did not count as down. And no trial of sharing is possible once every shard is sealed.
- **Fix.** If most nodes have waited for the store for 15 s, at under a tenth of the job's best rate, the leader has late replicas ask for snapshots for 30 s. That test then ended after 16 or 17 s in seven runs of eight.
- **Cost.** Such a spell costs what an outage of 15 s does: sixteen snapshots at a time on each node.
- **Left.** In the eighth run, 11 of 32 were left after 60 s. Our guess is that nodes with all their last files in flight do not count as waiting. The rule does not apply under `--source store` or a rate limit, nor for a leader that never saw the job run faster.
- **Test.** `TestLateReplicasDoNotWaitForAStoreThatCrawls` in `schedule`.
