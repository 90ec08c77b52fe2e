# A node whose data was on a separate volume could not set its disk aside

- **Found by** an independent test of storage.
- **How it showed.** Every start failed with "device or resource busy", and left one more `damaged-` folder.
- **Cause.** Setting aside renamed the folders, which a mount point does not allow. A link to another volume was renamed itself, which left the data behind for good. A fresh disk removed the folders in the same way.
- **Fix** (`internal/storage/engine/aside.go`). Only files are moved or deleted. Those that cannot leave their volume go to a `damaged-` folder within their own. Its name comes from the time of the `DAMAGED` marker,
  so a repeated attempt uses the same one. Empty folders are accepted in a new data folder, since emptying one leaves its mount points.
- **Tests.** `TestADiskWithAMountedFolderCanBeSetAside`, `TestACrashAtEachStepOfSettingAside` and `TestADiskBeginsOnEmptyVolumes` in `internal/storage/engine`.
- **Cost.** One rename for each file, in place of one for each folder.
