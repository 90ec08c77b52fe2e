# An earlier `recover --catalog` won over a later one

- **Found by** an independent test of the fixes to `recover`.
- **How it showed.** The command was run twice on one coordinator, and soon afterwards on another. When the first returned, its stale catalog took over, and a table made since answered `no such table`; or no coordinator led again.
- **Cause.** A rebuilt roster's gen was the time in milliseconds, but at least 2^20 above the last. So each repeat put it 17.5 minutes ahead of the clock, and of any rebuild elsewhere in that time.
- **Fix** (`internal/quorum/rebuild.go`). The gen is the time. It leaps only if the clock is behind the last gen.
- **Still so.** Rebuilds on different machines are ordered by their clocks.
- **Cost.** None.
- **Test.** `TestALaterRebuildWinsOverOneThatWasRepeated`.
