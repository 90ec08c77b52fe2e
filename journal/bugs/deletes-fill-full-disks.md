# Deletes filled full disks for good

- **Found by** an independent test of clients and disks.
- **How it showed.** Puts filled three disks of 100 MB until they were refused. Clients then deleted 7,000 absent keys of 1 kB, as a cache's invalidation does. All three disks reached 100%, no delete or drop worked again, and after a restart no table could be read.
- **Cause.** A full disk refuses no delete, since deletes free space. But each wrote a tombstone, which for an absent key frees nothing. And each took room in the Raft log, faster than that was cut and compacted. Once a flush no longer fitted, nothing could be freed.
- **Fix.** Deleting an absent key writes nothing to the data (`storage/engine/kv.go`); each delete already read its pair. A leader takes deletes at up to a thousandth of its smallest volume each second (`node/deletepace.go`), counting the key and 50 bytes.
- **Not enough by itself.** Without the tombstones, the log alone filled the disks after 17,000 deletes.
- **Rejected on paper.** Refusing deletes past 98% would stop them for good where another program has filled the disk. Answering from a read, with no log entry, would let an earlier put with an unknown outcome land after the delete.
- **Cost.** On a 100 MB disk a node takes about 1,400 deletes of 20-byte keys a second, and on a 10 GB disk 140,000, full or not.
- **Still so.** Tombstones of keys that were there stay until their file can be rewritten, which [needs room](deletes-free-no-space.md).
- **Tests.** `TestDeletingAbsentKeysTakesNoSpace` and `TestDeletesKeepToAPaceThatASmallDiskCanFree`.
