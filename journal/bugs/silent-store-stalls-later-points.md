# A store that was silent to one node held up each point for 42 s

- **Found by** an independent test of recovery points.
- **How it showed.** A point with six changed keys took 42 s, and a full one under the same fault 3.6 s.
- **Cause.** A node reported the store's silence only during uploads, and a point first reads its parent's lists.
- **Fix.** Reads count too.
- **What the first fix missed,** as an independent test of it showed. A read that failed counted as an answer. With 503s from one node's gateway no point came in 60 s, and `status` took the retries for progress. Now the silence lasts until a read succeeds, and is reported as trouble after 2 s.
- **Cost.** None. Each point still waits about 3 s for such a node.
- **Test.** `TestAReadOfTheParentPointReportsASilentStore`, `TestReadsThatKeepFailingAreSilenceAndTrouble`.
