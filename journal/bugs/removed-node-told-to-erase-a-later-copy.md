# A node that had been given up was told to erase a later copy

- **Found by** an independent test of storage.
- **How it showed.** After `recover --gone` and `recover --shard`, the node came back with the only copy of an acknowledged write. `status` said to empty its folder, but for two folders that did not exist.
  With the other two disks lost, it came back with the only copy of a table, and the advice was also to drop that table.
- **Cause.** Only a node that joins saves the copies that a recovery did not use. The advice assumed that every node does.
- **Fix.** The advice and the manual say to export its copies first. The note of a shard with no copy names its removed members before it speaks of a drop.
- **Rejected.** Having a refused node save them: it gets no records, so it would have to write out everything that it holds, and its folder already is that copy.
- **Test.** The test of a removed node's successor, in `internal/coordinator/successor_test.go`, and `TestTheNoteOfAShardWithNoCopyNamesAMemberThatWasGivenUp`.
