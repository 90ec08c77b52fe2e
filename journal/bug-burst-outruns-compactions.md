# A burst of large puts can fill a small disk for a moment (open)

- **Found by** the independent test that found [a log volume filled for good](bug-burst-fills-log-volume.md), and seen again after that fix.
- **How it shows.** On 400 MB disks that were about 60% full, 24 clients overwrote values of 500 kB for 30 s. In two runs the logs reached 66 and 87 MB, against a share of 12 MB, and a disk 90% and 100%.
  When the puts ended, no disk was over 87%.
- **Cause**, from reading. Deleted entries and overwritten values keep their room until a compaction, and nothing holds puts back before the disk is 95% full.
- **Not tried.** Holding puts back while the log database takes much more than its share. It changes what every write waits for, and there was no time to test that.
- **Test.** `TestPutsWaitWhileDeletedEntriesCannotBeCompacted` is expected to fail. It shows only that nothing holds puts back: its database has Pebble's default memtables, which are larger than a node's on such a disk.
