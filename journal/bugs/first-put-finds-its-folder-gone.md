# A write to a new folder could say that the folder had gone

- **Found by** an independent reading of the tests: one run of `lab chaos` in 20, on a busy machine, failed while it wrote its backup, before any fault.
- **How it showed.** "the backup's folder ... is not there: mount its share", from one of the first writes to a folder that was just being made.
- **Cause.** A write looked for the folder, and only then asked whether it was known to have existed. In between, another write made it.
- **Fix.** It asks first, and then looks (`storage/objstore/dir.go`).
- **Cost.** None.
- **Test.** `TestAFolderThatTheFirstPutIsMakingHasNotGone`, which failed 10 runs of 10 before.
