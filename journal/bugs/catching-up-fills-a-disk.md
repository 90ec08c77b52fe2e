# A full disk filled itself to the last byte when another node crashed

- **Found by** a check of the other fixes for full disks, on real processes.
- **How it showed.** One of three disks of 200 MB was 96% full, and missed 14 MB of puts. Another node was killed. Within 5 s the full disk had no free byte, and deletes still failed after the killed node had been started again.
- **Cause.** A skipped member is sent all that it has missed as soon as its shard needs it. That may be 16 MiB for each shard, and nothing looked at the free space.
- **Fix.** A full member drops an append whose committed puts would take its disk past 98% (`replica.hasRoomToCatchUp`). Puts that are not committed yet are few, and are always stored: refusing them would block the deletes behind them.
- **Cost.** While the backlog does not fit and another member is away, the shard takes no deletes. Its [reads go on](full-disk-and-crash-stop-reads.md). Up to 64 KiB in one append are taken however full the disk is.
- **Test.** `TestAFullDiskTakesNoMoreMissedPutsThanFit`.
