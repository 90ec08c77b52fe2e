# An older log folder from the same run was not set aside

- **Found by** an independent test of storage.
- **How it showed.** The node opened it beside a newer `data/`. Replication then found the old replicas and replaced them, and no wrong answer was seen.
- **Cause.** The stamp that ties the folders together changes only at a start, and the other check proved only that `data/` is at least as new as `log/`.
- **Fix** (`internal/storage/engine/logposition.go`). An empty file in `data/` names the log database's write-ahead log, with its synced length and checksum. It is renamed before each sync of the data, and checked before the log database is opened.
  It only ever names what was already durable, so no crash can make it fail. A `log/` that passes is no older than the data, so the two are at worst one rolled-back disk, which replication detects.
- **Rejected.** Renewing the stamp at a clean stop or on a timer: it misses a crash, and needs synced writes, which wait on a full disk. A key in the data database: it would lie outside every shard, and stretch each flushed table over all of them.
- **Test.** `TestAnOlderLogFolderOfTheSameRunIsSetAside` in `internal/storage/engine`, after a kill, a power cut and a clean stop.
- **Cost.** One rename and one sync of the folder for each sync of the data database, if the log has been synced since the last. Puts do not wait for those syncs.
- **A gap in the first fix.** The rename was not synced, so after a power cut the file could name an earlier position. On a simulated disk an older `log/` then passed. The cost of the added sync was not measured.
