# Large puts can still fill a very small volume (open)

Nodes now [set room aside for large puts in flight](large-puts-overflow-a-volume.md). Two gaps remain.

## A follower takes a value that does not fit

- **Found by** reading, during that fix, and shown by an independent test: 16 MB values to six shards left equal log volumes of 128 MiB at 96 to 98%, in 6 runs of 8. Gets and deletes went on, and a restart freed them.
- **Cause.** A leader judges a value by its own volumes. A follower below 95% takes every command that has yet to commit, from all its leaders at once.
  If its volume has less free than four times those values, the flush may not fit. The volume then stays full, and the node may not start until it is given space.
- **Tried, and undone.** [Refusing the append](large-puts-overflow-a-volume.md). Two such followers hold up every later delete and drop, so the leader has to know their room first, which changes the protocol.
- **Test.** `TestAFollowerTakesNoValueThatOverflowsItsVolume` is expected to fail.

## Puts outrun compactions

- **Found by** the independent test that found [a log volume filled for good](burst-fills-log-volume.md), and seen again after that fix.
- **How it showed**, before room was set aside. On 400 MB disks that were about 60% full, 24 clients overwrote values of 500 kB for 30 s. In two runs the logs reached 66 and 87 MB, against a share of 12 MB, and a disk 90% and 100%.
  When the puts ended, no disk was over 87%.
- **Cause**, from reading. Deleted entries and overwritten values keep their room until a compaction. Large puts now slow down as the room shrinks, but nothing waits for a compaction, so a disk can still reach 95% and refuse puts for a while.
  A leader sets no room aside for values up to 64 KiB.
- **Not tried.** Holding puts back while the log database takes much more than its share. It changes what every write waits for, and there was no time to test that.
- **Test.** `TestPutsWaitWhileDeletedEntriesCannotBeCompacted` is expected to fail. It shows only that a group holds no puts back: it has no node around it, and its database has Pebble's default memtables, which are larger than a node's on such a disk.
