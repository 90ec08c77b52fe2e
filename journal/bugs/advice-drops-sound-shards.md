# The advice for one lost shard deleted the writes in a table's other shards

- **Found by** an independent test.
- **How it showed.** `status` and `shards` said to drop the table and restore it. 230 of 240 writes since the backup could be read before that, and none after.
- **Cause.** The advice took a shard for the whole of its tables.
- **Fix.** It is to restore with `--replace --keep-old`, copy back, and drop last. A review of the other advice found more of the kind: to empty an unreadable disk that the cluster waits for, or a folder with another process's volume; and to drop a table in order to free its name, a kept copy, or a backup. Each now names a step that keeps the data.
- **Still open.** No command restores only the lost range, or exports a live table around it.
- **Test.** `TestTheAdviceForALostShardKeepsTheWritesInTheOthers` in `test/whole`.
