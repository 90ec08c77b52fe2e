# With a relative path, a backup went beneath an unmounted share

- **Found by** an independent test.
- **How it showed.** From `srv`, `backup --to share/monday`, `backups copy` and `import` wrote under the empty mount point `share`, and exited with 0.
- **Cause.** [The rule against empty folders](empty-folder-is-a-mount-point.md) spared every relative path, for the quick start's sake.
- **Fix.** It spares only the working folder.
- **Cost.** `mkdir backups`, and then `--to backups/monday`, is refused until the folder has a file. Leaving out the `mkdir` works.
- **Tests.** `TestARelativePathMayLeadIntoNoEmptyFolderButTheWorkingOne`.

## What cannot be detected

Take two machines. On one, `/srv/share` is an ordinary folder with a file in it, and is meant to take a first backup. On the other, it is a mount point with a file in it, whose share someone mounts by hand, and has not.
Mounting writes nothing to the folder beneath, and unmounting leaves no record in the kernel. With no line in `fstab`, the two machines can thus have the same bytes on every disk, and the same table of mounts.
The backup is the first, so no cluster or repository remembers the path. Every system call then answers alike on both, and so any program refuses both or neither. They differ only in what the operator meant.

The same holds for an empty working folder, which is both the quick start's and that of someone who has changed into a bare mount point.

Only a statement of intent tells them apart. A line in `fstab`, or a place under `/mnt`, is one, and is obeyed. Demanding a mark beside every first local backup would be another, but refuses the quick start and every existing script.
`TestAnUnmountedShareIsRefusedAnywhere` stays marked as a known bug.
