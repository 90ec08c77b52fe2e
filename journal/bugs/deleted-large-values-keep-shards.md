# Shards stayed apart after their few large values were deleted

**Found by** an independent test of clients' requests. Four shards each kept 200 tiny pairs after six values of 1 MiB were deleted. They were never merged, and
a later restore succeeded with four small shards.

**Cause.** `Lease.Size` counted the pairs only if the newer records were at least half as many as the oldest, as if all pairs had one size.

**Fix.** It skips the count only if the shard would still be large had every newer record hidden a pair of the largest size.

**Test.** `TestSizeNoticesThatTheFewLargeValuesAreGone` in `engine`.

**Cost.** Measuring a shard that clients have written to now nearly always reads 4 MiB of it, within the disk's budget. That happens once in a second for each 4 MiB that it holds, at most.
