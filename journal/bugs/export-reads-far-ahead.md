# `export` read four times its promised 128 MiB ahead

- **Found by** an independent test of clients, with tables that had been tiny in their backup and had since grown.
- **Cause.** The read-ahead was shared out by the tables' listed sizes, which are the backup's, and each of 512 parts could hold two whole pages.
- **Fix.** A page is read only if the bytes that have really arrived leave room for it, or if the output waits for it. A page in flight counts as the largest recent one.
- **Test.** `TestTablesThatHaveGrownAreNotReadFarAhead` in `internal/cli/export`.
- **Cost.** At most 64 pages are in flight, where there were 512. That also bounds how far the first large pages after a run of tiny ones can overshoot.
