# Late replicas waited for a store that had all but stopped

- **Found by** an independent test, which cut every connection to the store to 4 kB/s once the tables were open.
- **How it showed.** After 60 s, 72 of 78 late replicas were left, although two copies of each were in the cluster. No answer was wrong.
- **Cause.** Bytes still arrived, so the store did not count as down. And no trial of sharing is possible once every shard is sealed.
- **Fix.** If most nodes have waited for the store for 15 s, at under a tenth of the job's best rate, the leader has late replicas ask for snapshots for 30 s. That test then ended after 16 or 17 s in seven runs of eight.
- **Cost.** Such a spell costs what an outage of 15 s does: sixteen snapshots at a time on each node.
- **The eighth run** had few late replicas. A node counted as waiting only while it had a request that it could not send yet, and these had sent all of theirs. The leader's samples showed the waiting share fall from 75% to nothing at an unchanged rate.
  A node now also waits if only late replicas are left, all are listed, and it has nothing more to ask for. It does not beside a snapshot, for which it holds requests back itself. Unsealed shards are left out, so that no more trials are made.
  With the store slowed at 45 late replicas or fewer, three runs of four had not ended after 40 s; then seven of eight ended after 16 or 17 s. The other had its last four on one node, which is left open below.
- **Left,** in the README's known issues. The rule does not apply under a rate limit, since a lowered limit looks the same; nor for a leader that never saw the job run faster; nor with work on at most half of the nodes, which may just be slow ones.
  Unless a trial has found the store to be the limit, the job says meanwhile that the links are: a node cannot tell the two apart. Under `--source store`, waiting is what was asked for, and only those words are wrong.
- **Tests.** `TestLateReplicasDoNotWaitForAStoreThatCrawls` in `schedule`, `TestANodeThatHasAskedForAllOfItsLateReplicasWaitsForTheStore` in `load`, and `test/whole/crawl_test.go`.
