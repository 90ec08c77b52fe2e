# A drop did not free space on a full disk that had missed a put

- **Found by** an independent check of clients' histories, on real processes.
- **How it showed.** One of three disks was full, and the other two went on taking puts. A large table that shared its shard with another was dropped. A minute later the full node still held it,
  the shard ran on two copies, and `status` still advised dropping tables. Deletes were missed in the same way.
- **Cause.** `replica.skips` holds back every entry from a full member from the first put on, the drop included. `resumeSkipped` waited for room, which only the drop would make.
- **Fix.** After a drop or delete, the leader offers the skipped member a snapshot, with its size (`replication/offer.go`). The member takes it, however full its disk, if it is smaller than the copy that it replaces (`node/offer.go`).
- **Rejected.** Erasing a dropped table outside the log does nothing for deletes. Replacing the replica in place gives up its vote, perhaps for good if the new one does not fit.
- **Cost.** Up to eight small requests for each burst of deletes, and a reading of the shard if it is under 64 MiB or a 32nd of it has been deleted.
  The snapshot arrives beside the old copy, so what is left of the shard must fit in half of the free space. Otherwise the disk stays full until more is deleted.
- **Tests.** `TestADropFreesAFullDiskThatHasMissedAPut`, `TestDeletesFreeAFullDiskThatHasMissedAPut`, `TestAFullMemberIsOfferedWhatFreesRoom` and `TestWhichSnapshotsAFullDiskTakes`.
