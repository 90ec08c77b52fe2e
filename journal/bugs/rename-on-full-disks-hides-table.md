# A rename on full disks hid its table

- **Found by** an independent test of clients and disks.
- **How it showed.** Another program kept two of a shard's disks at 100%, and reads went on. A rename was accepted and could not commit, so the table could not be read under either name until there was room.
- **Cause.** A rename is refused before it begins only if a shard is down, and a full disk did not count as that.
- **Fix** (`LacksRoomForOrders` in `internal/coordinator/health/disk.go`). It is also refused while a shard's majority needs a disk with less free than a leader demands for an order. Drops still begin, since they may free the room.
- **Still so.** Disks that fill after a rename has begun hide the table, as a shard that goes down then does. The command says `not finished`.
- **Cost.** An independent test showed two needless refusals: where only root's share of two disks is free and the nodes run as root, and where only their `packs/` volumes are full. The fix was kept, since a refusal changes nothing.
- **Test.** `TestARenameDoesNotBeginWhileMostOfItsShardsDisksHaveNoFreeByte`.
