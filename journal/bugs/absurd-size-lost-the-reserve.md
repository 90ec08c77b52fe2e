# Pebble's absurd size for part of a file cost a disk its reserve

- **Found by** a developer who went through every use of the size that [a file without properties](files-without-size-properties.md) gets when it is cut.
- **How it showed.** In a test, after an odd number of such parts the node counted its data as -9 EB. Its reserve then had a negative size, so it was not made, and compactions no longer left the disk's last bytes alone.
  It lasts until the janitor has rewritten the parts, and such files are attached only on disks that are short of the room for that.
- **Cause.** The reserve and the block cache are sized by Pebble's sum of its tables.
- **Fix** (`internal/storage/engine/engine.go`). A sum that is negative or larger than the disk is replaced by the disk's used bytes. Shards' sizes, snapshots, restarts and Pebble's own compactions were tested too, and were not misled.
- **Not chosen.** Showing Pebble the file with a mended properties block. Files that earlier releases attached would still need this check.
- **Also.** The rewrite of many tiny files set no room aside. It now does so as it writes, and attaches the files as they are if the copy would take the disk past 95%.
- **Tests.** `TestAnAbsurdSizeMisleadsNothing` and `TestTinyFilesAreRewrittenOnlyIfTheCopyFits` in `internal/storage/engine`.
- **Cost.** One more look at the free space for each 256 KiB of such a rewrite.
