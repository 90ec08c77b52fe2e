# A drop stopped a shard's reads when `log/` was on a full volume

- **Found by** an independent test of the operator's tools.
- **How it showed.** Another program kept each node's separate log volume full. After `table drop`, every get of the shard's other tables was unavailable until space was freed, while `shards` said `serving`.
- **Cause.** A leader holds a drop back unless a trial write succeeds, because the entry may still fit in the log, and reads would then wait behind it. The trial was always made on the data volume, which had room.
- **Fix.** The trial is made on the volume of each of the two databases.
- **Cost.** None, except that such a drop waits for room, as it does on one volume.
- **Test.** `TestADropNeedsRoomOnTheVolumeOfEachDatabase`.
