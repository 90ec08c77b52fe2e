# An old `data/` folder, or another node's, was believed

- **Found by** an independent test of storage.
- **How it showed.** After only `data/` was put back from a snapshot, or two nodes got each other's volume, the node led again and answered with old values or none. `status` said that nothing was wrong.
- **Cause.** Only the log database had an identity. The notes that tie it to the data database's journals are dropped at each start, and a noted MANIFEST was allowed to be missing.
- **Fix** (`internal/storage/engine/belonging.go`). `data/` and `packs/` each hold an empty file that names the disk; with another disk's, the process exits and deletes nothing.
  `data/` also holds a stamp that is drawn at each start and recorded in the log database, and with any other the disk is set aside. The stamp changes before the notes are dropped, so
  one of the two guards holds at every step. A noted MANIFEST may be missing only if a newer one exists.
  A counter in place of the random stamp would pass a clone that had been started as often. Names of files were chosen over keys in the database because they can be read before Pebble changes anything.
- **Tests.** `TestFoldersOfDifferentTimesAreSetAside` (at each step of a restart) and `TestAnotherDisksFoldersAreRefusedAndLeftAlone` in `internal/storage/engine`.
- **Cost.** Four more syncs at each start. Folders of earlier releases get the files at their first start, and cannot be told apart before it; those releases ignore the files, so the format number stays.
  A copy of `log/` from within the node's last run passes this check, and has [one of its own](older-log-of-the-same-run.md).
