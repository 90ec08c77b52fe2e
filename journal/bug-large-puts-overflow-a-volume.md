# Large puts filled a small volume for good

- **Found by** an independent tester of disk faults, in two forms.
- **How it showed.** One put of 16 MB filled three `log/` volumes of 128 MiB that were 92% full, and deletes stopped. With empty volumes, eight writers of such values did the same within a minute, and the nodes could not start again.
- **Cause.** The guard for large values measured only volumes with tables or packs, and judged each value alone. A leader wrote several to one write-ahead log, which is deleted only after a flush that needs as much room again.
  Followers asked for room only for committed commands, and did not see the log's volume either.
- **Fix.** One account for each node, `node/putroom.go`, sets room aside on the volume of each database for every large put that the node accepts or is sent. A leader refuses a put that must wait as `unavailable`. A follower drops the append, which is sent again.
- **Cost.** In a second, a node takes values over 64 KiB up to a quarter of the room below 98% on its tighter volume. That is 250 MB/s with 1 GB of room. On a 128 MiB volume, eight writers of 16 MB values finished 0 to 5 puts in 12 s, on an overloaded machine.
  Each such put or append costs one `statfs` for each volume.
- **Not fixed.** See [what can still fill a very small volume](bug-burst-outruns-compactions.md).
- **Tests.** `TestALargePutNeedsRoomOnEachVolumeBesideThoseInFlight`, `TestTheVolumeOfEachDatabaseIsMeasuredForPuts` and `TestAMemberThatIsNotYetFullAsksForRoomBeforeACommandCommits`.
