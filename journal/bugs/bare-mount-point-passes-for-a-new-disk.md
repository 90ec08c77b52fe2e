# A data volume that was not mounted passed for a new disk

- **Found by** a review of the manual's caveats.
- **How it shows.** A machine boots without its data volume. The process starts on the empty mount point, the cluster gives up the real disk's replicas, and their new copies go to the root file system.
- **Cause.** An empty folder is how an operator replaces a disk.
- **Fix.** A folder that has never been used is refused if it, or one of its volumes, is under an entry of `/etc/fstab` that is not mounted.
- **A volume that a script mounts** leaves no sign on the machine: its mount point is an ordinary empty folder. So from cluster version 7 the catalog records each node's mount point, and refuses a new disk whose folder lies beneath that place while nothing is mounted there (`coordinator/mountpoints.go`). A coordinator has no such record, and needs none: an empty one is refilled from the keepers.
- **Links are resolved first,** since an independent test found that a link passed for a mount point. A bind mount into a container is mounted whether or not the host's volume is, and then looks like any replaced volume. Such a node counts as the one lost disk, and its real disk stays whole.
- **Cost.** A stale entry must be removed from that file. A folder on the root file system that is meant to replace a volume at the same path needs a file named `NEW`. Each node's record has one more field.
- **Tests.** `TestABareMountPointIsNotTakenForANewDisk`, `TestANodeWhoseVolumeIsNotMountedIsNotTakenForANewDisk`.
