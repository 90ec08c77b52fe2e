# An export read too far ahead when large values followed tiny tables

- **Found by** an independent test of clients: 769 MiB were read ahead instead of 128, with values of 16 MiB.
- **Cause.** A page in flight counted as the largest recent one. After tiny tables that is next to nothing, so 64 pages of any size were asked for at once.
- **Fix.** A scan request can ask a node to leave out a pair that is larger than a page. Export reads each shard or table so until it meets one, and from then on reserves
  the largest possible page for each request.
- **Rejected.** Counting every first page as the largest possible would read five tiny tables at once instead of 64.
- **Cost.** One more request for each shard or table with a pair of over 1 MiB, and about five such pages in flight. Nodes of earlier releases ignore the new field, and behave as before.
- **Tests.** `TestTablesThatHaveGrownAreNotReadFarAheadAfterTinyOnes` in `internal/cli/export`, which no longer counts the requests that bring no large pair, and
  `TestReadsAndWritesThroughAnyNode` in `internal/node`.
