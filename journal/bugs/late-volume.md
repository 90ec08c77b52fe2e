# A start before a separate data volume was mounted set a sound disk aside

- **Found by** an independent test of storage.
- **How it showed.** Three nodes started once before the volumes of their `data/` folders were mounted. Each moved its `log/` aside and started empty, and with the volumes back each refused to start. The bytes survived, but no command put them together.
- **Cause.** An empty folder passed for one that had lost its files. The same held for `log/`, `packs/` and `checkpoints/`, and for an old copy that was left under the mount point.
- **Fix** (`internal/storage/engine/volumes.go`). Before anything is opened, the process exits if a folder that once had files has none, or if one that was on another file system no longer is.
  Every folder names its disk in an empty file, so none is ever empty by itself. `MOUNT-` files in the data folder record which are elsewhere.
- **The same mistake elsewhere.** A disk that started empty took over another node's `packs/`, and then deleted them as unused. One that was set aside took another node's `data/` along.
  The data folder now names its last disk too, and gives up only that disk's files.
- **Rejected.** Refusing separate volumes altogether. The released versions ran on them, and what those stored must open.
- **Tests.** `TestAStartBeforeAVolumeIsMountedLosesNothing`, `TestAnOldCopyUnderAMountPointIsNotTakenForTheVolume` and `TestADiskThatStartsEmptyLeavesAnotherDisksFoldersAlone` in `internal/storage/engine`.
- **Cost.** After one volume is replaced by an empty one, an operator has to say so, by making any file in it. A folder that is moved back to the data folder's volume needs its `MOUNT-` file deleted.
  At the first start after an upgrade nothing is recorded yet, so a bare `packs/` then passes for lost packs, and those replicas are copied again.
