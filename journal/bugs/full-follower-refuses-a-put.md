# A full follower refused a large put for good

- **Found by** an independent test of [the room that is set aside for large puts](large-puts-overflow-a-volume.md).
- **How it showed.** A client asked a follower with a full disk first. It got `disk full`, which is final, though the leader and the third member had room.
- **Cause.** The node judged whether the value fitted before it found that it was not the leader. That also took its room for a second, for puts that it would never accept.
- **Fix** (`internal/node/kv.go`). A follower names the leader first.
- **Cost.** One more look at the group's status for each put.
- **Test.** `TestAFollowerWithNoRoomForAPutSendsItsClientToTheLeader`.
