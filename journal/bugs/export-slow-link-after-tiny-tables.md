# `export` failed over a slow link if tiny tables came first

- **Found by** an independent test of clients, at 6 Mbit/s.
- **Cause.** The tiny tables' quick pages opened the window to 64. The large pages then shared the link, and none arrived in time to narrow it.
- **Fix.** A page that runs out of time narrows the window for good, and is asked for again. Going by listed sizes was rejected, since a table may have grown.
- **Test.** `TestAPageThatRunsOutOfTimeIsReadOnceMoreWithFewOthers` in `internal/cli/export`.
- **Cost.** Such an export loses one `--timeout`. One whose shard is down fails after two instead of one, and one that outlasts an outage goes on slowly.
