# Dropping tables during a backup filled every disk

- **Found by** an independent tester, on real processes and with no fault.
- **How it showed.** Three disks were 75% full of small tables. While a backup ran, six of every ten tables were dropped. The disks went up to 99%, and every put failed until the backup ended.
- **Cause.** The janitor copied the live part of each half-dead pack, with no look at the disk's limits. The backup's view kept the old packs, so the copies freed nothing.
  With no backup the same filled disks for a moment, because one pass copied everything before the next deleted any pack.
- **Fix.** A rewrite begins only if it fits below the limit for puts, unless the disk is full already. Nothing more is copied until the files that the last rewrite replaced have left the disk, whoever keeps them (`storage/engine/rewrite.go`).
- **Cost.** One pack, or 8 MiB, may be copied in vain during a backup. Just below 95%, a pack whose live part does not fit keeps its dead part until the disk has more room, or is full.
- **Tests.** `TestRewritesStopWhileAViewKeepsTheOldFiles` and `TestRewritesDoNotMakeADiskFull`. On real processes the disks now peak at 76%.
