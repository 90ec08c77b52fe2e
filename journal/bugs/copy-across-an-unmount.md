# A copy succeeded with half a backup on each side of an unmount

**Found by** an independent test of object stores.

**How it showed.** The destination was a mount point. After an unmount, the remaining files and the root went to the disk below it.

**Cause.** Only `import` held its share, and only until its first write. From then on it was enough that the folder existed.

**Fix.** [The same as for prunes](prune-across-a-remount.md), for the source as well.

**Cost.** None besides that.

**Tests.** `TestNoCallTakesABareMountPointForItsShare`.
