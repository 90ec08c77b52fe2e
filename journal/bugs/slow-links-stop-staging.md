# Over slow links, a patch was never staged

- **Found by** an independent test.
- **How it showed.** At 100 kB/s, a rollback paused with "it has got no further", and began again for ever.
- **Cause.** The leader gave a file up after 10 s without a sign of progress. But a request of 8 MB gives none until it has arrived, and nor does the last megabyte of the copy, which lies in buffers.
- **Fix.** The 10 s count only while the node downloads or stores. Bytes that are under way have the time that they take at 10 kB/s. The call ends at once if a process falls silent, or either node is away.
- **Cost.** A copy that stalls between two nodes that both seem sound is given up after 3.5 minutes.
- **A lead that did not repeat.** `diff` was said to download 9 to 12 times its backup at 30 kB/s. With six simulated nodes and backups of 4, 15 and 33 MB, it downloaded 1.02 times each. Real links were not tried.
- **Tests.** `TestARollbackStagesItsChangesOverVerySlowLinks`.
