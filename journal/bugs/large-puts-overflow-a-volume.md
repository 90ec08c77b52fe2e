# Large puts filled a small volume for good

- **Found by** an independent tester of disk faults, in two forms.
- **How it showed.** One put of 16 MB filled three `log/` volumes of 128 MiB that were 92% full, and deletes stopped. With empty volumes, eight writers of such values did the same within a minute, and the nodes could not start again.
- **Cause.** The guard for large values measured only volumes with tables or packs, and judged each value alone. A leader wrote several to one write-ahead log, which is deleted only after a flush that needs as much room again.
  Followers asked for room only for committed commands, and did not see the log's volume either.
- **Fix.** A node sets room aside on the volume of each database for every large put that it accepts as a leader (`node/putroom.go`), and refuses a put that must wait as `unavailable`. A follower measures both volumes for a backlog.
- **A fix that failed.** At first followers also asked for room for commands that had yet to commit, from the same account. An independent test found two deadlocks on disks of 1.5 to 3 GB at 90 to 94%.
  Three leaders each held the room that they needed as the others' followers, so no write committed. And a trickle of 70 kB puts kept another shard's large put, and every delete behind it, off its followers. That half was undone, and the accounts were parted.
- **Cost.** In a second, a leader takes values over 64 KiB up to a quarter of the room below 98% on its tighter volume. That is 250 MB/s with 1 GB of room. On a 128 MiB volume, eight writers of 16 MB values finished 0 to 5 puts in 12 s, on an overloaded machine.
  Where a value is more than that quarter, a steady flow of other large puts can keep it refused.
  Each such put costs one `statfs` for each volume.
- **Not fixed.** See [what can still fill a very small volume](burst-outruns-compactions.md).
- **Tests.** `TestALargePutNeedsRoomOnEachVolumeBesideThoseInFlight`, `TestTheVolumeOfEachDatabaseIsMeasuredForPuts` and `TestACommandCommitsThoughItsFollowersHaveNoRoomToSetAside`.
