# Clients queue longer at a slow disk

**Found by** a review of changed tests.

**How it showed.** The test of a simulated disk of 50 MB/s allowed clients 15 ms at the 90th percentile beside writes, and 10 ms beside reads.
[The pacer's rewrite](../restore/pacing-from-above.md) replaced that with 35 and 25 ms at the 99th. With the old bounds back, it fails.

**Cause.** The earlier governor kept work under the capacity. This one runs just above it, and stands back once an operation has queued for 10 ms. One write takes 10.5 ms there.

| Tried | Beside writes, ms | Beside reads, ms | Also |
|---|---|---|---|
| As it is | 25 | 11 | Work uses all of the disk |
| The earlier governor | 7 | 5 | 96% of the disk. In the lab its measurements gave puts a p99 of 201 to 277 ms, against 39 to 60 now, and the restore took 1.16 to 1.21 floors, against 1.04 to 1.05 |
| Standing back after 5 ms | 20 | Under 10 | It cost 1 to 3% of a restore's time with fixed rates |
| Not adding the quickest operation's time to the 10 ms | 17 | 11 | |
| A headroom of 3% | 20 | 10 | Three other tests fail |
| Writes of 128 KiB | Under 15 | 11 | Four times the operations, which cloud volumes limit |
| Starting a write 3 ms before those in flight should end | 13 | | On a contested core, work got 95% of the disk, and a volume's waits rose from 31 to 82 ms |
| That, only while writes end at the disk's usual interval, within a quarter | 13 | | A disk that stalls gave 74% where it had 84%, in 4 runs of 24 |
| **The same within an eighth, and a read overdue after 7 ms** | 13 | 8 | |

**Outcome.** The last row. It acts only at a disk that serves writes one after another at a steady pace, and leaves a cloud volume's writes as they were. It has been measured only in the simulation.

**Test.** `TestMostClientsWaitForAboutOneOperationAtAPlainDisk`.
