# A store that was silent to one node held up each point for 42 s

- **Found by** an independent test of recovery points.
- **How it showed.** A point with six changed keys took 42 s, and a full one under the same fault 3.6 s.
- **Cause.** A node reported the store's silence only during uploads, and a point first reads its parent's lists.
- **Fix.** Reads count too.
- **Cost.** None. Each point still waits about 3 s for such a node.
- **Test.** `TestAReadOfTheParentPointReportsASilentStore`.
