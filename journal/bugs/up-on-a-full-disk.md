# `up` started nothing on a full disk

- **Found by** an independent test of the commands.
- **How it showed.** The disk of a stopped local cluster filled. `up` failed before it started any process, though each keeps a reserve so that tables can be read and dropped.
- **Cause.** It wrote its layout anew each time, and needed new blocks for each process's pid.
- **Fix.** An unchanged layout is left alone, and a run file is overwritten in place. A `.pid` file, which only the operator reads, may stay empty on a full disk.
- **Test.** `TestOpeningAnUnchangedClusterWritesNoLayout` in `internal/process/local`. The rest was checked on a full tmpfs.
