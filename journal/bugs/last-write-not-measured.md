# A shard's size could miss its last write for good

- **Found by** a developer, when `TestALeaderFindsTheMiddleAndReportsFreshSizes` failed once on a busy machine.
- **How it showed.** After four puts of 1 MiB the leader reported 3 MiB, and still did a minute later. A shard could so stay unsplit, or count as small, until its next write.
- **Cause.** A write was counted before it was made. A measurement that began in between cleared the count, and did not see the pair.
- **Fix.** The write comes first (`node/machine.go`).
- **Cost.** None.
- **Test.** `TestAWriteIsCountedOnlyOnceItCanBeMeasured`.
