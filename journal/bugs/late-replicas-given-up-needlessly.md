# Sound nodes gave late replicas up to snapshots while the backup was readable

- **Found by** a study of restores on 150 one-core machines, which sent 283 GB between nodes while the store idled, and by reading the rule afterwards.
- **How it showed.** Only leaders send snapshots, so the job ended with a few full cores and the rest idle. No answer was wrong.
- **Causes.** Giving up is never undone, and five things did it on too little evidence:
  1. A node's own trial of sharing. [That has its own entry.](../restore/who-decides-to-share.md)
  2. The clock of "no bytes for 5 s" also ran while the node had no work. A replica that moved to a node which had been idle was given up before its files were listed.
  3. It ran while the node held its own downloads up, for its disk, its processor, a rate limit, or the tables that are wanted first.
  4. A file counted as failing 5 s after one stalled request, even if no other had been sent.
  5. Two seconds of silence from the store, or a moment's throttling in the second pass, gave up sixteen replicas, which is usually all of a node's.
- **Fix.** Only time in which the job has work, and the store fails it or its files are not listed, counts. A file must fail for 5 s. Trouble costs two replicas at a time, and sixteen only after 15 s.
- **Cost.** With the store down for good, the first snapshots begin up to 3 s later, and the full sixteen up to 13 s later. Shards at risk are first in that line.
- **Left.** A leader that lists no files for 5 s still costs two replicas, since a node cannot tell that from a deleted backup. Taking a replica back when the store returns was not built: its load would race a snapshot that may be arriving.
- **Tests.** `give_up_test.go` in `load`, one for each of 2, 3 with 4, and 5, and one for a node that has long been cut off.
