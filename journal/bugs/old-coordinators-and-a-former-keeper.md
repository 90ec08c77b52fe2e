# Old coordinators led with one former keeper, and the nodes deleted their data

- **Found by** an independent test of the catalog.
- **How it showed.** A cluster grew from three nodes while one was down. The other two later got new disks, and the coordinators then went back to a snapshot of the small cluster. They said `no such table`, admitted every node within 15 s, and the nodes deleted every replica.
- **Cause.** A node whose name had another disk counted for half a vote, so the one former keeper made a quorum of the old list. A hello from a later revision only got that node refused. Each election skips 1,024 revisions, so the old catalog soon seemed to include every node's history.
- **Fix.** A lost disk excuses nobody in an election. Each leader marks its changes with a random id, by which histories are compared. A hello from a history that the catalog lacks deposes the leader, and none is elected until it has been fetched from some process.
- **Cost.** With two of three nodes emptied, a change of leader takes a forced recovery. A node stores one small record for each leader.
- **Test.** `TestOldCoordinatorsAndAFormerKeeperWaitForNodesThatTheyNeverKnew`, `TestACatalogThatWentOnFromAnOldStateStopsForALaterNode` and `TestAHelloFromAnotherHistoryStopsTheCatalogWhateverItsRevision`.
