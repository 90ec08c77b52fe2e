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
- **What the trial missed,** as a second independent test showed: a gateway that refuses only large bodies, and one that answers 400 or 501 to every upload. A trial as large as a file on every node for every cut would cost too much.
- **Second fix.** A node remembers its last real upload that was answered with 400, 413 or 501, and tells the leader, which then tests its path. That test fails while a trial of the same size gets the same answer.
  Files that a failed copy had stored already no longer count as progress, since a gateway with a limit takes the small ones at every try.
- **Its cost.** Such a node sends a trial of up to a file's size in each round of tests. A node that has uploaded nothing is not named, and a restart forgets the refusal until the next.
  If the store itself refuses every upload so, a node with no work still passes: `status` then names the others, and a cut that some replica has lost is taken again.
  A mended gateway that words `BadDigest` exactly as it worded the refusal stays named until the node stores such a file, or for the hour.
- **Tests.** `TestAPathThatTakesNoUploadsFailsABackupsTest` and `TestAPathPassesHoweverTheTrialIsCalledABadRequest` in `probe`, with `TestAPathThatRefusesRealUploadsFailsABackupsTest`, which now begins with the refused upload; the stores' contract and `TestATrialUploadIsDeletedOnlyWhereTheStoreKeepsIt` in `objstore`; `TestACutIsKeptWhileItsLastHolderStoresFiles` and `TestACutIsGivenUpIfItsLastHolderOnlyStoresTheSameFilesAgain` in `cut`.
