# One failed sync cost a node its disk at the next reboot

- **Found by** an independent test of storage, with one passing write error under ext4.
- **How it showed.** The restore succeeded and `verify` passed. After a clean reboot the node set its disk aside. If a write failed instead of a sync, the node could attach and drop nothing until it was restarted.
- **Cause.** We believed that Pebble ends the process for any failure of its catalog of attached files. It returns the error, and appends to the same file at the next try.
  Linux had dropped the failed page, so the MANIFEST came to name files whose records lay past a hole. After a failed write, Pebble's record writer returns that error for ever.
- **Fix.** Such a failure ends the process, before the failed call returns. The next run writes a new catalog at its first change.
- **Other files.**

  | File | After a failure |
  |---|---|
  | Write-ahead logs, MANIFESTs and their seals | Pebble ends the process |
  | Tables, staged snapshots, coordinators' checkpoints, objects in a folder, an import's spill files | The file is discarded, or the command fails |
  | Packs | A failed sync was already final. Now a write's I/O error is too, since a network file system may report lost earlier writes that way |
  | A disk's folders | Their syncs were retried, and a later one vouched for names from before the failure. They now end the process, unless the volume is read-only |

- **Rejected.** A plain panic, which releases Pebble's locks as it unwinds: another ingest then finds nothing left to sync, and goes on. Reopening the disk within the process, since closing waits for flushes that can no longer succeed.
- **Cost.** One restart after such an error.
- **Tests.** `TestAFailureThatPebbleWouldRetryEndsTheProcess`, `TestAPackIsNotTrustedAfterAnIOError`.
