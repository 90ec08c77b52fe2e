# A restore left its work on a node whose path to the store crawled or corrupted

- **Found by** an independent test, three ways. The sixth release passed the first two.

| With | It showed as | Cause | Fix |
|---|---|---|---|
| One node at 20 kB/s, and `--ready-copies` 1 or 3 | Tables hidden after 100 s, beside five idle nodes | Begun work never left a node that waits for the store, on the guess that a taker would wait too | The guess yields to proof: an idle taker that was 30 times as fast, and has not crawled since |
| One node with a wrong bit in each answer, and `--verify-only` | The job paused for good | Each new try at a file counted as progress, so the node was never stalled | While a node reports trouble, bytes count only once they make up for those that it threw away |
| A whole zone at 20 kB/s | 93% after 90 s, for a job of 11 s | Its replicas can go to no other zone, and only late ones turned to their peers | After 15 s of crawling, a node shares downloads by itself, as when the store refuses it |

- **On real processes** the three now take 7 to 15 s, 6 to 7 s, and 19 s.
- **A factor of ten was too little.** A full store that favours some nodes 16 to 1 then cost the balance of bytes, and `TestAnUnfairStoreNamesNobody` failed.
- **Rejected:** counting a crawl as a failure of the store. If the whole store crawls, no node would then leave a file to another, and each file would be read three times.
- **Cost.** If the store slows for all near a job's end, each idle node may try one of the last replicas once.
- **Tests.** `TestARestoreLeavesANodeWhosePathCrawls` and `TestAVerifyingJobLeavesANodeWhosePathCorrupts`, each of which failed with one of its three seeds before, and `TestANodeThatCrawlsSharesDownloadsByItself`. A simulated zone did not show the third fault.
