# A node that could read the store but not upload was not named, and could pause a backup

- **Found by** an independent test of the paths to the store.
- **How it showed.** One node's uploads failed while its reads worked: its path lost full-size packets on the way out, or its credentials were read-only. `status` named no path.
  If the other replicas restarted during a backup, only that node had the cut. The backup then stayed paused and took no new cut. No data was lost.
- **Cause.** `probe.Reach` tested a backup's path with a small read of the root, and took "no such key" for a pass. That cleared the suspicion that the failed uploads had raised, so the node never counted as cut off.
- **Fix.** The test also uploads 10 kB with a wrong `Content-MD5`. The store has to authorize it and read all of it before it refuses, and keeps nothing. For a directory the node asks whether it may write there.
  A full link could fail that test, so a cut is kept for as long as its holder stores files.
- **Rejected.** A real upload and a delete: paths are tested for an hour after the job, and an object could stay in a finished or cancelled backup. Judging by the copies alone
  cannot tell one bad path from a bad store when only one node has work, nor see a path mended.
- **Cost.** One refused upload from each node for each cut, and more from a suspected node and one other. A store that ignores the header and forbids deleting keeps `data/probe`.
  Only the emulator and SeaweedFS were tried.
- **A regression, found by an independent test of the fix.** At first only `BadDigest` and `InvalidDigest` passed. Behind a gateway with error pages of its own, or a store without the header, the trial failed on every node,
  so the store counted as down and a silent path was never named. Now any 400 but `RequestTimeout` passes, and 501. A gateway that turns a 400 into another status would still hide a broken path.
- **A limit on size.** A path that took the trial but refused large bodies was not named. A copy now reports the size of an upload that has failed three times, and that node and the reference node both send a trial of that size, at most every 10 s. If the reference nodes fail too, nobody is blamed and the trials end. A large trial from every node at every cut was rejected for its cost.
- **A gateway that answers 400 or 501 to every upload** passed too, as a second independent test showed. Now a refusal that does not name the checksum is followed by a sound upload and a delete, and the path fails only if that too is a bad request.
  Comparing the answer with another node's was rejected: it would blame a sound gateway that has its own error pages. Behind such a gateway, a store that forbids deleting keeps `data/probe`.
- **A fix that was undone.** Each node remembered the size and answer of its refused uploads, and repeated such a trial until the answer changed. An independent test showed that nodes behind one shared gateway were then blamed,
  because the node that they were compared with had uploaded nothing and took an easier trial. `status` named sound paths for an hour after the gateway was mended, and file-sized trials went on after a cancel. A false report is worse than a missing one.
  Both nodes would have to send the same trial.
- **Tests.** `TestAPathThatTakesNoUploadsFailsABackupsTest`, `TestAPathThatCallsEveryUploadABadRequestFailsABackupsTest` and `TestAPathPassesHoweverTheTrialIsCalledABadRequest` in `probe`; `TestANodeWhoseGatewayRefusesLargeUploadsIsNamedUntilItIsMended` and `TestOnlyANodeThatAloneFailsLargeUploadsIsBlamed`; the stores' contract and `TestATrialUploadIsDeletedOnlyWhereTheStoreKeepsIt` in `objstore`; `TestACutIsKeptWhileItsLastHolderStoresFiles` in `cut`.
