# Copies and backups went beneath an unmounted share

With `/mnt/share` unmounted and not in `/etc/fstab`, `backups copy main /mnt/share/main` and `backup --to /mnt/share/DAY` wrote to the local disk, and exited with 0.
The check passed any destination whose parent existed.

**Fix.** Nothing is created in or below an empty folder that has nothing mounted on it. Any file in the folder says that it is the right place.
A failed or cancelled backup leaves its empty `data/`, so that it can be repeated. `TestNothingIsWrittenBeneathABareMountPoint` covers it.

| Option | Why not |
|---|---|
| A flag that allows an empty folder | It would stay in the scheduled command, and turn the check off for good. A file goes away with its share |
| A mark on every destination | It is surer, but breaks every script |
| The same rule for relative paths | It refuses the quick start, and `mkdir backups` followed by `--to backups/monday` |

[Other mount points](../cluster/worlds-that-look-alike.md) show only by their place, or in `/etc/fstab`.
