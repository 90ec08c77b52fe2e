# Late replicas waited for a store that had all but stopped

- **Found by** an independent test, which cut every connection to the store to 4 kB/s once the tables were open.
- **How it showed.** After 60 s, 72 of 78 late replicas were left, although two copies of each were in the cluster. No answer was wrong.
- **Cause.** Bytes still arrived, so the store did not count as down. And no trial of sharing is possible once every shard is sealed.
- **Fix.** A node that has waited for the store for 15 s, at under a tenth of its best rate, has its late replicas ask for snapshots (`load/crawl.go`). One that has started since uses 128 KiB/s. Time in which its disk, a rate limit or a snapshot holds it up does not count.
  Under `--source store`, waiting is what was asked for, so only a replica whose shard needs it soon goes to a peer.
  A node cannot tell the store from its own link, and need not: a snapshot over that link is no slower. Blame does need the difference, so nodes report the crawl. If most do, and at least two, the job names the store, and none of them is called failing for its loads.
- **The first fix** had the leader decide, from the samples for sharing. It did nothing under a rate limit or `--source store`, under a new leader, with work on few nodes, or for a lost replica during the first pass. The job then blamed the links, and sound nodes were called failing.
- **A wrong guess.** We first measured all that a node receives. Copies from peers for its other shards then hid the crawl for 20 s, though no peer has the files of a sealed shard.
- **Cost.** Such a spell costs what an outage of 15 s does: up to sixteen snapshots at a time on each node. A node whose own link falls to a tenth now takes snapshots too.
- **Tests.** `TestANodeSparesAStoreThatGetsItNowhere` in `load`, and `test/whole/crawl_test.go`.
