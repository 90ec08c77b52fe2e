# A crash during start-up emptied an intact disk

- **Found by** independent tests of storage and of other systems' bug reports.
- **How it showed.** A process that was killed, lost power or failed to make one file during start-up said "its write-ahead log is missing" at the next start,
  and started empty. On three nodes that lost acknowledged writes, and on three coordinators the catalog.
- **Cause.** The engine took a database with no log for damaged, believing that a log goes only after a newer one exists. In `Open`, Pebble removes the logs that it has
  replayed before it makes the next.
- **Fix.** The engine's file system holds those removals back until Pebble reports its first new log as durable, which makes the belief true. Dropping the check was rejected:
  it is what exposes a lost log. Holding them until `Open` returns would have kept their space from a full disk.
- **Also found**, by reading each other ground for setting a disk aside against Pebble's source, and by the new tests:

  | Fault | Fix |
  |---|---|
  | If the folder's sync fails after a new list of attached files has got its marker, Pebble removes that list, and the next start found it missing | The list that the marker names is never removed |
  | A start relied on names that a killed run had not synced | Each database's folder is synced first |
  | A failed `Open` leaves its compactions running, and they crashed the process | Compactions wait until `Open` has succeeded |
  | One changed byte in Pebble's `OPTIONS` file, which has no checksum, stopped every start (found by a fault test) | The file is deleted before each start |
  | A write that met a full disk while closing gave up just after freeing the reserve, which crashed the process | It is tried a few more times |

  A torn last log, a torn MANIFEST, a table's size and the markers gave no false alarm at any step.
- **Tests.** In `internal/storage/engine`: `TestACrashAtEachStepOfARestart`, `TestOneFailedStepOfARestartSetsNothingAside`, `TestAFailedSwitchOfCatalogsSetsNothingAside` and
  `TestChangedOptionsDoNotStopAStart`. Pebble's crashable file system brings removed files back even when told to keep everything unsynced, so it alone would not have shown the bug; the test builds the disk that a kill leaves.
- **Cost.** Two more syncs at each start. A disk that an earlier release left with no log is still set aside.
