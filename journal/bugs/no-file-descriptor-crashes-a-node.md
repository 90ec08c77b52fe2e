# A moment without file descriptors crashed a node, with no legible reason

- **Found by** an independent test of storage.
- **How it showed.** When `openat` failed with ENFILE, nodes panicked, mostly printing only `(*withstack.withStack)` and an address.
- **Cause.** Pebble panics if it cannot close or make a write-ahead log or MANIFEST. That takes descriptors for the file, its seal and their folder, and only a full or read-only disk was waited for.
  The panic unwinds through Pebble's locks, and the runtime ends the process before it has asked the error for its text.
- **Fix.** Those steps also wait out EMFILE and ENFILE (`storage/engine/fs.go`). Any failure of a journal is logged in words before Pebble sees it.
- **The first fix was incomplete.** An independent test of it found that a failed read of the log closes the storage, and that the process exited if opening it again met the same shortage. It now tries again, as on a full disk.
- **Rejected.** Making every open wait. A read that fails can be tried again, and one that waits holds locks and its connection's descriptor.
- **Cost.** Writes wait for as long as the shortage lasts.
- **Tests.** `TestWritesOutlastAShortageOfFileDescriptors`, `TestRunOutlastsStorageFailuresOnly`, `TestALogIsReusedThoughItsFirstOpenFails` and `TestAFatalFailureOfAJournalIsLoggedInWords`.
