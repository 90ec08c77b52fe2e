# After a change of leading coordinator, status no longer named a broken path to the store

- **Found by** a full run of the tests, once.
- **How it showed.** A backup had worked round one node's silent path to the store. Three seconds after it ended the leading coordinator changed, and `status` said for three minutes that nothing was wrong.
- **Cause.** The suspected paths were kept only in the leader's memory, as [their fix](silent-path-to-the-store.md) noted. The leader also dropped every suspect that a round of tests did not find broken,
  so a restart of the node, or a moment's outage of the store, had the same effect.
- **Fix.** Each batch of orders lists the node's suspected stores, and the node hands the last list to its next leader in its hello. A path that was found broken is forgotten only when it passes a test, or after the hour.
  While the node is away or the store is down, it is kept and not named. If every node is suspected, one that has not failed yet serves as the reference.
- **Rejected.** Having the node judge by its own failed requests: a change of leader cancels every node's copies, so all would be suspects. Keeping the suspects in the catalog: it stores nothing that the leader only observes.
- **Left.** A path whose leader stops within half a second of suspecting it counts as one that no job has used. [So did one](store-path-forgotten-by-both.md) whose leader and node both restarted.
- **Cost.** One new field each way between processes, empty in a healthy cluster.
- **Why the leader changed.** Every connection of that test went through proxies in the test's own process. A watchdog there saw stalls of up to 2.5 s in an ordinary run on a busy machine, some of them the garbage collector's.
  Linux also shares the CPU among sessions, and each of a cluster's processes has its own while all of `go test` has one. With busy loops beside it, the proxies' goroutines waited up to 5 s and the leader changed again.
  The proxies now run in a process and session of their own. The logs of the first failure are gone, so this is the cause of a like failure, not provably of that one. The fault tests of `lab chaos` still serve their proxies themselves.
- **A wrong guess.** That writes to the proxies' counters, in a mapped file, waited for the disk. In half an hour the longest took 5 ms.
- **A second cause.** Under that load the test also failed with no change of leader, twice in two runs. A backup suspected only a node whose copies had stalled, and with a slow store the node lost them to others before that.
  Now every node tries the store when a backup has taken its cut, as at the start of a restore. That costs one request for each node.
- **Beside it.** A report whose store error or broken path had a cause that was not UTF-8 could not be encoded, which ends the node's session. Those two texts are now cleaned like the others.
- **Tests.** `TestABrokenPathToTheStoreStaysNamedThroughRestarts` in `test/e2e` kills the leader and then the node. `TestABrokenPathToTheStoreIsNamedUntilItIsMended` is unchanged and guards again.
  `TestABackupNamesBrokenPathsThatItsCopiesDoNotShow` is for the second cause.
  `TestABrokenStorePathIsForgottenOnlyOnceItHasPassed` in `coordinator`, and `TestErrorsThatAreNotUTF8AreReported` in `node/session`.
