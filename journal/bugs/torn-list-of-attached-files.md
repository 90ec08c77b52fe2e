# A crash or a full disk in mid-restore left a node that never started again

- **Found by** independent tests of storage and of other systems' bug reports.
- **How it showed.** Every start ended with `could not open remote object catalog: ... unexpected EOF`. A full disk and a restart once did that to two nodes of three.
- **Cause.** Pebble writes a record that crosses a 32 KiB boundary of its list of attached files in several parts. It ignores a torn record only if the first part is torn.
- **Fix.** The engine's file system shows Pebble that file only up to its last whole record. Nothing is written, so this works on a full disk, and Pebble begins a new file at its next change.
  A torn record was never synced, so no MANIFEST depends on it. If a synced record is damaged instead, the MANIFEST names unknown files and the disk is set aside.
  Calling the error corruption was rejected: one power cut would then empty several disks.
- **Test.** `TestACrashAtEachStepOfALoadAndADrop` in `internal/storage/engine`, with 900 files in one record.
- **Cost.** The list is read twice at each start. What only Pebble could give: the tolerance that it has for its MANIFEST.
