# On full disks, deleting large values freed no space

- **Found by** an independent test of full disks.
- **How it showed.** Clients filled the disks with values of 256 kB, and then deleted every key, as the refusal advises. Two minutes later the disks were as full, and a put of one byte was refused.
- **Cause.** A delete adds a few bytes to the memtable, which is flushed only when it fills. With puts refused it never did, so no compaction removed the values. An idle table on a disk with room kept its deleted pairs too.
- **Fix.** Each lease counts the bytes that it deletes, and the span that holds them (`storage/engine/reclaim.go`). The janitor flushes, measures what lives there, and rewrites the span if half of its files is dead, or on a full disk a 32nd.
  A rewrite begins only if it can finish, because a file goes only once all of it has been copied. The counts live in memory, so after a restart on a full disk every table that holds a delete is measured once.
- **Rejected.** Pebble's `Compact` on the span needs room for all that lives there at once. Its own estimates of deleted bytes use the mean size of a value, which is wrong just when large values are deleted among small ones.
- **Cost.** Each delete first reads the pair, on every replica, to learn its size. On a full disk up to 32 bytes are rewritten for each that is freed.
  Pairs that are deleted here and there from a restored shard stay while the rest of its pack does not fit in the free space.
- **Later.** The reserve also holds the largest pack, so the copy fits on any disk of 50 shards or more (`TestTheReserveHasRoomToCopyTheLargestFile`). That costs one shard's worth of space on each volume.
  Lifting the cap of 2% would take a fifth of the disk in the test below, and turn away restores that fit.
- **Still open** on smaller disks. `TestDeletesFreeSpaceWhenWhatIsLeftOfAFileDoesNotFit` is expected to fail. Two ways were weighed and not built. Punching holes behind a rewrite would work on Linux, but old views and the background check
  still read those blocks, and a wrong offset would destroy the same keys on all three replicas. Deleting a replica to copy it back gives up a sound copy on purpose.
- **Looked at again,** by reading, and still not built.
  - A larger reserve does nothing: once it is released the disk is no longer full, and puts take the room first.
  - Refilling a replica in place, as for damage, needs two other members that can store puts (`othersSuffice`), and here all three disks are full. Without that rule the shard would rest on two full disks.
  - The safe way is to rewrite a file of over 4% of the disk into small ones while there is room. That helps only if the disk fills slowly, which in this test it does not, and it writes such a restore twice.
- **That last way was then built,** in eight lines, and [not kept](deletes-free-no-space.patch). It was measured once, on the engine alone: a disk of 200 MiB gets a pack of 40 MiB, other data fills it to 95.5%, and 24 MiB of pairs are deleted.

  | The disk | Written again | Freed |
  |---|---|---|
  | Was empty, and filled after the janitor's next pass | 40 MiB | 24 MiB |
  | Was empty, and filled at once | 0 | 0 |
  | Was 80% full after the load, so the copy did not fit | 0 | 0 |

  So it helps only where a restore leaves the disk much room, and every restore of full-size shards onto a disk under about 7 GB would be written twice. Those shards would also lose their backup's files, which are copied to other nodes as they are.
  `TestADropDoesNotRewriteOtherTables` fails with it for that reason.
- **Tests.** `TestDeletingEveryKeyMakesRoomOnFullDisks`, `TestDeletesFreeSpaceWithNoFurtherWrites`, `TestDeletesOfAnEarlierRunFreeSpaceOnAFullDisk` and `TestARewriteWaitsUntilItCanFinish`.
