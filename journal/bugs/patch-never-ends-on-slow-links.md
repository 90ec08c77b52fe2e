# A patch never ended on slow links, with no fault at all

- **Found by** the first run of the table of faults, `TestEveryKindOfJobEndsBesideEachMishap`, whose links carried 400 kB/s so that a fault could strike in mid-job.
- **How it showed.** Every rollback and standby stayed paused with "a shard does not take the point's changes: context canceled", with its tables closed.
- **Causes.** A node sent up to 4 MiB in one call. Its probes queued behind that, so the peer passed for silent, and the call was cancelled and sent again. Only clients' long requests asked the server for signs of life. The copy of a patch's file, which is a stream, had the same fault.
- **Fix.** Every long request asks for those signs, and so does a watched stream before its first long message. A window is sent in strides that take about 2 s.
- **Cost.** One more stream for each call of 8 KiB or more between servers. A node's first stride is 1 MiB.
- **Test.** That table. Its row for slow links, of 100 kB/s, takes up to six simulated minutes for 3.6 MB, where the links need under one. That is **still open**: a rollback or standby in that row that passes the table's five minutes is marked as a known bug, and fails at 15.
