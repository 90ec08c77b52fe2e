# An import succeeded onto the local disk if its share went away while it read

- **Found by** an independent test of disks and mounts.
- **How it showed.** The share was mounted when `import` began, and unmounted before its first write, which follows all the reading and sorting. It wrote a whole backup under the bare mount point and exited with 0.
- **Cause.** A directory store noticed a missing share only after its own first write.
- **Fix.** `import` opens the deepest folder of the path that exists at its start, and keeps it open. That refuses an ordinary unmount. After a forced or lazy one, the first write finds another folder at that path, and fails.
- **Rejected.** Making a folder at the start, as `backup` does, leaves one behind after bad input or a kill. Comparing identities without holding the folder fails an import whose share an automounter has let go and brought back.
- **Cost.** The share is busy while an import runs. An import fails if its share is detached and mounted again before its first write. A folder that cannot be listed is not held or checked.
- **Test.** `TestAnImportFailsIfItsShareGoesWhileItReads` in `cli`.
