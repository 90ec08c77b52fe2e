# One small disk refused a value that its shard had room for

- **Found by** reading, and then shown with three nodes in one process.
- **How it showed.** A put of 4 MiB got a final `disk full` from a leader with 12 MiB, although the other two had room.
- **Cause.** A leader must log every value itself, and hands over only once its disk is 95% full.
- **A wrong guess.** Followers seemed to refuse too. The test passed without that fix, since they name the leader first, so it was taken out.
- **Still open.** A leader refuses, as the manual says. It can give way only by counting as full or frozen, and both hold for the whole node. By reading, one large put would then move all of its leads,
  and with another member down would fail the small puts that it has room for. That is worse than the refusal, so neither was built. A fix needs a handover of one shard that the planned leader does not undo.
- **Test.** `TestOneSmallDiskRefusesNoValueThatTheOthersHaveRoomFor`, whose check of the leader is marked.
