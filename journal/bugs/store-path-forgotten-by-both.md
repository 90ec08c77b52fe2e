# Status forgot a broken path to the store if its node and the leader restarted together

- **Found by** a reading of [the fix for changes of leader](new-leader-forgets-store-paths.md), and then shown on real processes.
- **How it showed.** A restore had worked round one node's broken path, and `status` named it. The node and the leading coordinator were killed together. `status` then said nothing of the path. No job or data was affected.
- **Cause.** Only the memories of those two processes held the suspicion.
- **Fix.** The node also keeps its list in its log database. A goroutine of its own writes it, so a hung disk does not end the session. A full disk keeps the list that it had.
- **Rejected.** Having a new leader suspect every node against the stores of recent jobs: each change of leader would cost a request from every node, and might blame those that are only busy just then.
- **Cost.** One optional record in the data folder, and a small sync when the list changes: once a second while a running restore cannot read its store, and never on a node that is not suspected.
- **Test.** `TestABrokenPathToTheStoreStaysNamedWhenItsNodeAndTheLeaderRestartTogether` in `test/e2e`.
