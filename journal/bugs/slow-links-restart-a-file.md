# Over slow links, a committed patch did not get to its end

- **Found by** the table of jobs and faults, at 100 kB/s.
- **How it showed.** A rollback's tables stayed closed, and a promotion waited, with shards that "do not take the point's changes".
- **Cause.** A node's first try sent 1 MB, which timed out after 40 s and kept the links busy for two minutes. No try could be smaller than a batch of 256 kB, and a quick refusal doubled the next. When the leader gave a call up, the file began again.
- **Fix.** Tries begin at 64 kB, divide batches, and grow only after a success. If even the smallest is slow, that counts as latency, so slow syncs do not shrink them. A node remembers which batches of a file it has written at a version. A follower's "not the leader" no longer hides the leader's reason.
- **A wrong guess.** Measuring the latency at 64 kB took queueing for latency, made tries larger, and failed five runs of eight.
  The first version also counted as written the batches of tables that a call had left out. A switch that opens some groups first wants those later, so they would have been lost.
- **Cost.** A node's first patch takes four more round trips.
- **Tests.** `TestAStrideDividesBatchesAndKeepsEveryWrite`, `TestAStrideFollowsTheRateAndNotTheLatency`, `TestAFileGoesOnWhereItsLastCallAtThatVersionEnded`.
