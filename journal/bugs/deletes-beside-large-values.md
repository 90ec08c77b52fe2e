# One batch of deletes stopped a shard's writes for minutes

- **Found by** an independent test of clients.
- **How it showed.** A restored table had 10,000 small keys and ten values of 15.8 MB. After one batch had deleted the small keys, other tables of that shard took no writes, and `status` blamed all three disks.
- **Cause.** A delete looks its key up while the log is applied. Small pairs share a block with the large value after them, which the cache does not keep, so each look-up read and decompressed 16 MB, in about 45 ms.
- **Fix.** A batch of over 32 deletes looks them up in key order, with one iterator for each 256, which keeps its block. If that fails, they are looked up singly as before. In the test, 1,000 deletes read under 20 blocks.
- **Not chosen.** Giving large values blocks of their own would not help existing backups. Deleting without a look would store needless tombstones on full disks, and hide the space that is freed.
- **Cost.** Such an iterator may read 512 KiB with an index that is not cached, as a scan does. That was not measured.
- **Still slow.** A single delete or get, a condition, and each key of a multi-get still read such a block. Of those, only deletes do so while the log is applied. `TestSmallKeysBesideAHugeValueAreCached` is marked.
- **Tests.** `TestABatchOfDeletesDoesNotReadALargeBlockForEachKey` and `TestLargeBatchesFindWhatTheyDelete`.
  Absent keys just after the large value also read few blocks, but have no test: they rely on a shortcut that Pebble turns off at random under the race detector.
