# `import` waited for itself behind a gateway that queues requests

- **Found by** an independent test. It came with [the second download](import-stores-a-flipped-bit.md), and was never released.
- **How it showed.** Behind a gateway with four slots, an import of eight CSV files failed after 42 s with "the store moved no data".
- **Cause.** Both downloads of a text file were opened before either was read. Each that had begun kept its slot while its twin stayed in the queue.
- **Fix.** No download is left unread while its twin is awaited. An object is read in ranges of 4 MiB, or less with little memory. Each is downloaded twice to its end, and two are on their way at once.
- **Without a size or ranges,** one whole download is summed block by block, and then a second is checked by those sums. That is not the rule for all objects, since no row is read until the first has ended. The second also keeps its slot while its reader waits, as every download did in the sixth release.
- **Cost.** Two requests for each range, one more for an object of several, and up to 352 MiB of buffers, or an eighth of the memory. The times are for one CSV file of 202 MB from `lab store`, with 30 ms of latency and 100 MB/s for each connection. They were taken in turns, on three cores of a very busy machine.

  | Program | Three runs, in seconds |
  |---|---|
  | The sixth release, with one download | 3.8, 4.6, 4.4 |
  | Two whole downloads at once | 3.7, 4.0, 5.8 |
  | Ranges | 4.3, 5.2, 5.5 |

- **What the ranges broke,** found by the next test. Behind a gateway that drops ETags, an object that was overwritten with the same size was imported half old and half new. An object with no version is now read whole, by sums. Parquet has always been read in ranges, and keeps that gap.
  Behind a gateway with two slots of 300 kB/s, a file's four requests starve each other, and the import fails. That is open. Reading every object by sums would cure it with less code, but would add a whole download's time to every import, with no row read meanwhile.
- **Tests.** `TestAnObjectWithNoVersionIsNotPiecedTogether`, the marked `TestADownloadEndsBehindASlowQueue` and `TestRangesOfAnObjectWithNoVersionAreOfOne`, `TestADownloadEndsBehindAGatewayThatServesOneAtATime`, `TestAnObjectIsReadInBlocksOnlyAsItWasListedAndFirstServed`.
