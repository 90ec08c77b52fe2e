# A volume that was mounted under a running process was condemned

- **Found by** an independent test of operators' mistakes.
- **How it showed.** A node started on an empty mount point. Once the volume was mounted, it wrote its seals there, and the next start took them for damage.
- **Cause.** The folder was checked at the start, and used by path afterwards.
- **Fix** (`internal/storage/engine/pinned.go`). Each use of a path first compares its folder's device and inode with those at the start, and the process exits if they differ.
- **Rejected.** `os.Root`, which would leave no gap between the check and the use. Pebble has no public way to wrap an open file with its own range syncs and preallocation.
- **A wrong first try** pinned the folders only once the log database was open. A volume that appeared while an empty folder was being prepared had its databases deleted.
- **Another** handed the error to Pebble, which panics if it cannot make a log. The operation now never returns, and the process exits without closing the disk.
- **Limit.** A mount within that gap can still meet one operation.
- **Test.** `TestAVolumeThatAppearsUnderARunningProcessIsLeftAlone` in `test/e2e`, and `TestAVolumeThatAppearsWhileAnEmptyFolderIsOpenedIsLeftAlone` in `internal/storage/engine`.
- **Cost.** One `stat` for each operation on a path.
