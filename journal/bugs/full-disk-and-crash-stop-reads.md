# One full disk and one crashed node could stop a shard's reads

- **Found by** an independent check of clients' histories, on real processes.
- **How it showed.** One of three disks was 97% full, the shard took 24 MiB of puts, and its leader was killed. No read was answered in a minute, although the third node had every write and room to spare.
- **Cause.** Only 16 MiB of log is kept for a skipped member, so it needed a snapshot, which its full disk refused. The new leader thus never committed an entry of its own term, which every read waited for.
- **Fix.** A new leader needs that commit only to learn the fate of the last entries that it inherited. It now serves at once every key that none of them changes (`replication/inherited.go`), however little room there is.
  A snapshot without which the shard can commit nothing may also take the disk to 98% (`node/offer.go`), so that deletes, drops and repair go on.
  A shard does not split while a member lags, since that member would have no vote in the right half.
- **Rejected.** A full member that keeps only the log would need a new way to be filled later, and cannot follow a split. One that deletes its old pairs first still fails when the shard has outgrown the free space.
- **Cost.** A short absence of another member can take a full disk to 98%. If what was missed does not fit even so, writes wait and `shards` says `unavailable`, though reads work.
  The keys of writes that were under way at the crash then wait too, and all keys do if a drop, split or change of members was.
- **Later.** Such a member now [goes on with the log alone](full-disk-and-crash-stop-deletes.md).
- **A lead that did not repeat.** One round with full disks served no reads for 4 to 6 s after its leader died. Under puts and deletes, with none to three disks at 97%, twelve kills cost 2.6 to 3.5 s each.
- **Tests.** `TestReadsGoOnWithOneFullDiskAndOneCrashedNode`, `TestReadsGoOnWhenWhatAFullDiskHasMissedDoesNotFit` and `TestANewLeaderThatCannotCommitServesAllButTheKeysInDoubt`.
  The replication simulation's clients now read by this rule, and their histories are checked.
