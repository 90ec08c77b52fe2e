# No command read data that was set aside

- **Found by** an independent test of operators' tools.
- **How it showed.** `export --from-disk` refused the folder with a shard's last copy.
- **Cause.** It demanded the lock file, which is not moved, and knew nothing of parts on other volumes. It also read Pebble's list of attached files with any torn end.
- **Fix** (`internal/storage/engine/stopped.go`). It finds the parts by the folder's name, and reads that list as a starting node does.
- **Test.** `TestAFolderThatWasSetAsideIsExported` in `test/e2e`, and `TestAStoppedFolderIsReadDespiteATornListOfFiles` in `internal/storage/engine`.
- **Cost.** None.
