# `import` waited for itself behind a gateway that queues requests

- **Found by** an independent test. It came with [the second download](import-stores-a-flipped-bit.md), and was never released.
- **How it showed.** Behind a gateway with four slots, an import of eight CSV files failed after 42 s with "the store moved no data".
- **Cause.** Both downloads of a text file were opened before either was read. Each that had begun kept its slot while its twin stayed in the queue.
- **Fix.** One plain download is summed block by block, and then a second is checked by those sums, each block before it is used. That asks no more of a store than the sixth release did.
- **Cost.** No row of a text file is read until its first download has ended, so an import from a bucket takes longer by one download of each file. One CSV file of 203 MB, from `lab store` with 30 ms of latency and 100 MB/s for each connection, takes 4.5 s in three runs, and 2.5 s with the sixth release. Parquet is read in ranges, as before.
- **The first fix lost.** [It read ranges of 4 MiB](import-in-ranges.patch), each twice, with two on their way at once. That hid the second download: a CSV file of 202 MB took 4.3 to 5.5 s, against the sixth release's 3.8 to 4.6. But the next test broke it in three ways within 20 minutes:
  - Behind a gateway that drops ETags, an object that was overwritten with the same size was imported half old and half new. Parquet has always had that gap, and keeps it.
  - Behind a gateway with two slots of 300 kB/s, a file's four requests starved each other.
  - A store that ignores a range past an object's end could import nothing over 4 MiB.

  Each could have had a case of its own. The sums were already there for stores without ranges, so the ranges went instead, with 70 lines and up to 352 MiB of buffers.
- **Tests.** `TestADownloadEndsBehindAGatewayThatServesOneAtATime`, `TestADownloadEndsBehindASlowQueue`, `TestAnObjectWithNoVersionIsNotPiecedTogether`, `TestAnObjectIsReadInBlocksOnlyAsItWasListedAndFirstServed`, and the marked `TestRangesOfAnObjectWithNoVersionAreOfOne`.
