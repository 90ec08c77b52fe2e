# A deleted pack, and a bad sector in the log database, were never repaired

- **Found by** an independent test of storage.
- **How it showed.** After a pack was deleted, the background check and `verify` found nothing until the next restart. With read errors in one file of `log/`, no compaction succeeded, the node fell behind for good, and `status` said that nothing was wrong.
- **Causes.** Packs were checked through descriptors that stay open. The check of the log database acted only on failed checksums.
- **Fixes.** Both checks of a pack also look for its name. A file of the log database that is missing, or fails four times with successful synced writes in between, has the disk set aside. The writes tell a bad sector from an outage,
  which may strike many nodes at once and must not empty them. A compaction's read error starts that check at once, since the next background pass may be days away.
- **Tests.** `TestADeletedPackIsFoundThoughItIsStillOpen` and `TestABadSectorBreaksTheLogDatabaseButAnOutageDoesNot` in `internal/storage/engine`.
- **Cost.** One bad sector in the log database costs a refill of the whole disk, as a failed checksum there does.
