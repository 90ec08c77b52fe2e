# A burst of values of 64 KiB filled a leader's disk for good

- **Found by** an independent test of [the room that is set aside for large puts](large-puts-overflow-a-volume.md).
- **How it showed.** A thousand callers put values of exactly 64 KiB to disks of 400 MB. The leader's reached 99%, and stayed there after the table was dropped. Values one byte longer did no harm.
- **Cause.** Room was set aside only for values over 64 KiB, and keys were not counted. Nothing bounded the sum of the others by the free space.
- **Fix** (`internal/node/putroom.go`). Every put counts, with its key. Small ones have an account of their own, so that large ones cannot keep them waiting.
- **Cost.** Each put measures the databases' volumes, and sets one timer.
- **Test.** `TestSmallPutsHaveTheirOwnRoomAndNoMore`.
