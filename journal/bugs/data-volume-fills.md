# A separate data volume could fill unnoticed

- **Found by** an independent test of storage.
- **How it showed.** Plain puts filled the volume of `data/`. None was refused, reads and drops then stopped, and `status` said that nothing was wrong.
- **Cause.** Space, the reserve and the test write concerned only the top folder's file system.
- **Fix** (`internal/storage/engine/volumes.go`, `room.go`). Folders are grouped by device at start-up, and each volume is measured, tested and given a reserve. The disk reports the size of the smallest volume with bulk data and the share of the fullest,
  so the room under every limit is never more than any of them has. Tables are staged on the volume of `data/`, since Pebble would otherwise copy each one there with no check for room.
- **Rejected.** Reporting the fullest volume as it is. A half-full system disk of 20 GB would then turn a restore away from an empty volume of 2 TB.
- **Test.** `TestEachVolumeIsMeasuredAndTested` in `internal/storage/engine`.
- **Cost.** None on one volume. With `data/` and `packs/` apart, a node takes only as much as the smaller would hold alone.
