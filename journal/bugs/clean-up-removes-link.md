# Clean-up removed a link to a directory

**Found by** an independent test of backups and stores.

**How it showed.** Where a backup's `data` or `pages` was a symbolic link to a larger disk, any sweep removed the link, and a finished backup lost all its files.

**Cause.** `os.Remove` was trusted to fail on a directory that is not empty. It tries `unlink` first.

**Fix.** `rmdir`. **Test.** `TestASweepLeavesALinkToADirectory`. **Cost.** None.
