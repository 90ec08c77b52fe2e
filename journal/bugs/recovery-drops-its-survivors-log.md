# A recovery deleted writes that its own survivor had acknowledged

- **Found by** an independent test of storage. No release has it.
- **How it showed.** A full replica went on with the log alone, and acknowledged a put and a delete. The other two disks were lost. After `recover --shard` the old value and the deleted key were back, and the log was gone.
  `export --from-disk --allow-partial` left those writes out too. The prompt called the copy damaged, and `status` also advised dropping the table.
- **Cause.** The revival used only the old copy, and truncated the log. The export ignored such a log, since it need not reach back to any copy. Reports had one field for damaged and for dataless replicas.
- **Fix.** The revival applies the log's writes to the old copy, and syncs them, before the log goes. The export lays them over the best copy, and still calls the table partial. Reports tell the two kinds of replica apart.
- **Rejected.** Saving the log in `unused` instead: those files cannot hold a delete, and the promise is that only writes which the survivor never received are lost.
- **Cost.** The recovered shard has later writes without those that the replica missed in between. The prompt says so.
- **A bug in the first fix.** An independent test gave the survivor 12 MB of log and 8 MB of room, and the recovery filled its disk. It now waits for twice the writes' size, and the command and the shard's note say so.
- **Tests.** `TestARecoveryKeepsTheWritesThatItsSurvivorHoldsOnlyInItsLog`, `TestARecoveryWaitsUntilItsSurvivorHasRoomForTheWritesInItsLog`.
