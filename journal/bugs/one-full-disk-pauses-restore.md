# With few shards a node, one full disk paused a restore

- **Found by** a review of the fixes against the earlier tests. No release has it: it came with [holding success to the bounds](success-past-the-bounds.md).
- **How it showed.** One of five disks filled during a restore of 19 shards. Every table opened, and the job then paused for good: 57 replicas do not fit on four nodes that may hold 14 each.
- **Cause.** The bound is rounded down. Four nodes of five can meet it only if the count of shards is a multiple of four, and the balancer took that count as given.
- **Fix.** If the exact bound could be met and the rounded one cannot, the balancer changes the count (`coordinator/balance/resize.go`, `plan.ShardsToAdd`). It has the largest shards halved, whatever their size.
  If too few can be, it merges the smallest, up to [half of all](few-shards-pause-restore.md). A plan that this would mend is no longer refused. The same rule serves the leaders beside a node whose certificate has expired.
- **A fix that failed.** Splitting alone. The test's one large shard stores 2.4 MB, but 1.7 MB once it is rewritten, so both halves would be small.
- **A wrong guess.** That the test was wrong, and the bound out of reach.
- **Cost.** A few splits or merges before such a job ends. A shard that is merged for this may then grow to twice its size before it splits. Three new optional fields.
  With over a fifth of the disks full, or too few shards that can be split or merged, the job still pauses with the numbers.
- **Tests.** `TestOneFullDiskOfFiveDoesNotHoldUpAJob`, `TestAJobSplitsOrMergesShardsIfOnlyRoundingBreaksTheBounds`, `TestRoundingIsMadeUpForBySplitsOrMerges` and `TestALeaderThatIsToldToHalveLooksForAMiddleOnceMore`.
