# A rename on full disks hid its table

- **Found by** an independent test of clients and disks.
- **How it showed.** Another program kept two of a shard's disks at 100%, and reads went on. A rename was accepted and could not commit, so the table could not be read under either name until there was room.
- **Cause.** A rename is refused before it begins only if a shard is down, and a full disk did not count as that.
- **Fix** (`LacksRoomForOrders` in `internal/coordinator/health/disk.go`). It is also refused while a shard's majority needs a disk with less free than a leader demands for an order. Drops still begin, since they may free the room.
- **Disks that fill after a rename has begun** still hid the table, since the catalog answered for neither name. It now gives the old name its earlier version, which nodes may have cached anyway, and which each shard honors until it commits the fence.
  `TestTheOldNameServesUntilARenamesFenceIsCommitted` checks that.
- **What atomicity needs.** Shards that have committed the fence serve under neither name until the last has. The same holds for a group under `--replace` with one shard down. That shard may only be cut off from the coordinators, and still
  answer from the old table, so no new table may open. The others cannot go on serving and also be known to have stopped when it does. `job cancel` is the way back.
- **Cost.** An independent test showed two needless refusals: where only root's share of two disks is free and the nodes run as root, and where only their `packs/` volumes are full. The fix was kept, since a refusal changes nothing.
- **Test.** `TestARenameDoesNotBeginWhileMostOfItsShardsDisksHaveNoFreeByte`.
