# One small disk refused a value that its shard had room for

- **Found by** reading, and then shown with three nodes in one process.
- **How it showed.** A put of 4 MiB got a final `disk full` from a leader with 12 MiB, although the other two had room.
- **Cause.** A leader must log every value itself, and hands over only once its disk is 95% full.
- **A wrong guess.** Followers seemed to refuse too. The test passed without that fix, since they name the leader first, so it was taken out.
- **Rejected.** Counting as full or frozen holds for the whole node. One large put would move all of its leads, and with another member down would fail the small puts that it has room for.
- **Fix** (`replication/makeway.go`). If the others have room for the value, the leader hands over that one shard, and the client repeats the put. A member that is handed the lead by a planned leader with so little room keeps it for 10 s.
- **A second fault behind it.** A follower that cannot log a value stayed behind for good, since only a full one was offered a snapshot. The loss of another node then stalled the shard. It is now sent a snapshot, which needs a quarter of the room, and if that does not fit either and it is needed, it [goes on with the log alone](full-replica-cannot-always-go-on.md).
- **A gap in that,** found by an independent test. The leader compared the value with all of the follower's room, which that grants only to a value that comes alone. Beside tiny puts to another shard, one that just fitted got neither in nor a snapshot.
  Matching the two limits would leave a gap as wide as the other traffic. So the leader goes by the outcome: after 4 s of refusals with no progress, an eighth of the room counts as too large.
- **Cost.** Until the small disk has room for a snapshot, the shard has two current copies, as beside any full disk, and `status` says that the copy keeps failing. A planned leader with under 70 MB free gets a lead that it has given up back 10 s later.
- **Tests.** `TestOneSmallDiskRefusesNoValueThatTheOthersHaveRoomFor`, `TestOneSmallDiskHoldsUpNoLargeValueAndNoLaterDelete`, `TestASmallDiskHoldsUpNoDeleteAfterAValueThatOnlyJustFits`.
