# A backup went to the disk under an unmounted share

**Found by** an earlier test of backups, after which it was stated as a limit.

**How it showed.** `backup`, `import` and `backups copy` succeeded, with their files on a local disk.

**Cause.** They made any missing folders.

**Fix.** They refuse a path under an unmounted entry of `/etc/fstab`, a missing parent in an empty folder that is no mount, and a repository that the cluster has used and that has gone. A first backup in or just under a bare mount point that no table lists still cannot be told from one to a new folder.

**Why no rule catches the rest.** An unmounted share that no table lists leaves nothing on the machine but its mount point, which is an ordinary folder. With a file in it, it equals a folder that an operator has made for backups, and a first backup has no earlier one to look for. To refuse it is to refuse every first backup to a local folder.

**Wrong guesses and rejected fixes.** Refusing every missing parent would also stop `--to backups/monday` in any working folder, and catches no more clean mount points.

**Cost.** Some first backups need a `mkdir`, and replacing a deleted repository needs `--take-over`.

**Tests.** `TestAnUnmountedShareIsRefusedWhereThatShows`, `TestAStandingBackupKnowsItsFolderByTheMarker`.
