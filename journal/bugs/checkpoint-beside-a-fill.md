# A late replica that was filled as a checkpoint began lost acknowledged writes

- **Found by** an independent test of restores, which lined a large put up with the fill and then killed the node.
- **How it showed.** After its restart the replica lacked writes for good, and said `no such key` once it led. With a few MB to replay, the node panicked without any kill.
- **Cause.** `Status.Applied` had two meanings: commands written, and commands skipped for lack of data. A fill asked for a checkpoint before it published the lower index.
  The checkpoint read the skipped one, synced, recorded it as durable and cut the log. The replay came after that sync.
- **Fix.** A checkpoint reads `Status.Written`, which is 0 while a replica holds only the log, and so never goes back. The order of a fill's steps no longer matters.
- **Other places.** An installed snapshot, a split or merge, and a revived remnant only move the index forward, each after a sync of its own.
  A snapshot that fills a replica could set it back past the start of a coordinator's log, and is now refused there.
- **Rejected.** Publishing first, which is right only until someone moves a line. Capping the index at the present one ends the panic but not the loss.
- **Why the simulation missed it.** It ran each round whole, so no checkpoint began inside one. One now begins inside every fill.
- **Cost.** None.
- **Tests.** `TestACheckpointBesideAFillRecordsNothingThatIsStillToBeReplayed`, `TestSimulation`, and a planted bug in `TestPlantedBugs`.
