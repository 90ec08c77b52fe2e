# A data volume that was not mounted passed for a new disk

- **Found by** a review of the manual's caveats.
- **How it shows.** A machine boots without its data volume. The process starts on the empty mount point, the cluster gives up the real disk's replicas, and their new copies go to the root file system.
- **Cause.** An empty folder is how an operator replaces a disk.
- **Fix.** A folder that has never been used is refused if it, or one of its volumes, is under an entry of `/etc/fstab` that is not mounted.
- **Limit.** A volume that something else mounts, such as a script, leaves no sign: its mount point is an ordinary empty folder.
- **Cost.** A stale entry must be removed from that file.
- **Test.** `TestABareMountPointIsNotTakenForANewDisk`.
