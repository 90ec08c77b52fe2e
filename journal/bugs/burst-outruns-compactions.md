# Puts filled a follower's small volume, and outran compactions

- **Found by** independent tests of disks, after [leaders had begun to set room aside](large-puts-overflow-a-volume.md).
- **How it showed.** With six shards on three tmpfs volumes, and 20 to 30 s of overwrites beside a trickle of deletes. Each row is one run, and gives the fullest volume's peak and its use 15 s later.

  | Volumes and values | Before | After |
  |---|---|---|
  | Empty `log/` of 128 MiB, 16 MB | 99%, 26% | 48%, 3% |
  | Two such at 85%, 16 MB | 100%, 100%; deletes failed | 86%, 86%; the puts are refused |
  | 400 MiB at 70%, 500 kB | 98%, 84%; 32 puts got `disk full` | 92%, 80%; none did |
  | One of 300 MiB at 70%, 16 MB | 100%, 99% | 95%, 91% |
  | 2 GiB at 88%, 16 MB, of which 5% stay alive | 100%, 96% | 99%, 95% |
  | Two of 300 MiB at 85%, 600 writers of 60 kB | 100%, 100%; deletes failed | 100%, 94%; no delete failed |

- **Causes.** There were four.
  1. A follower took every uncommitted command, from all its leaders at once.
  2. Nothing waited for the logs' compaction, so dead entries took the room that it needed.
  3. Pebble keeps five old write-ahead logs for each database, each as large as the largest value that it has held.
  4. Once puts were refused, no compaction freed the values that they had replaced.
- **Fix.**
  1. Followers set room aside for every put, and hosts tell their leaders how much they have (`replication/room.go`). A leader withdraws entries that too few can store.
  2. Puts wait once the logs have grown by a 16th of the volume, or a quarter of the free space, since the last compaction.
  3. Disks under 16 GiB reuse no write-ahead log.
  4. On a full disk the janitor treats written bytes as possibly dead.
- **Tried or rejected.**
  - Refusing appends alone [had deadlocked](large-puts-overflow-a-volume.md). Now a leader's put counts against its own node's followers for only a second, and withdrawal ends any wait that is left.
  - Exact credits, which a follower divides among its leaders. With 1,000 possible leaders, each share of a 10 GB disk is about 1 MB, so large values would need a round trip to ask for more.
  - Letting followers use all free space for uncommitted puts. The last row stayed at 99%, with 27 MB of dead log and no room to compact it. Only entries that a leader has inherited, and so cannot withdraw, may pass 98% now.
- **A regression, found by an independent test of the fix.** A leader restarted with an 8 MB put under way, for which both followers had just lost the room. Elected again, it could not withdraw an entry of an earlier term, and no delete got past it.
  It now steps down and stands late, so the two elect one of themselves without that entry (`TestALeaderMakesWayForFollowersThatHaveNoRoomForWhatItHasInherited`).
- **Cost.** With 4 GiB free, none but one more `statfs` for each beat. In the third row puts were 41% slower. On nearly full disks a delete waited up to 6 s behind puts. Syncs on disks under 16 GiB also write the file's length; that was not measured.
  On ext4 volumes and a busy machine, the third row peaked at 98% and the fourth at 100%, and in the last one delete of 198 timed out after 10 s. All volumes came back to 96% or less.
  Compactions can still take a disk to its last 1% for a moment. That stays so: they stop at half of the reserve, which leaves the logs their room, and to stop them sooner would [free less](deletes-free-no-space.md).
- **Tests.** `TestAFollowerTakesNoValueThatOverflowsItsVolume`, `TestPutsWaitWhileDeletedEntriesCannotBeCompacted`, `TestAPutThatNoFollowerHasRoomForHoldsUpNoLaterCommand`, `TestALeaderRefusesAPutThatIsTooLargeForMostMembers`,
  `TestASmallDiskKeepsNoOldWriteAheadLogs` and `TestReplacedPairsFreeSpaceOnAFullDisk`. `TestWithdrawalsAndDatalessMembersLoseNothing` runs the simulation with disks that lack room for 5 s in every 12.
