# A node aborted at start with a low limit on open files

**Found by** an independent test, as a lead. With limits of 17 and 27 it repeats every time.

**How it showed.** The process ended with `panic: MANIFEST create failed: too many open files`. At 32 it ran, but logged that error 57 times in 3 s.

**Cause.** Every user of descriptors takes a share of the limit, but the databases' logs, locks and folders need a fixed number. Pebble treats a MANIFEST that it cannot make as fatal.

**Fix.** A node or coordinator refuses to start with a limit under 128, before it touches its disk, and says how to raise it. An idle node ran without errors at 48; the rest is for the shares.

**Test.** `TestALowLimitOnOpenFilesIsRefused`.

**Cost.** A process with a limit from about 48 to 127 used to start, and no longer does.
