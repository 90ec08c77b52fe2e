# Clients queue longer at a slow disk

**Found by** a review of changed tests. This bug is open.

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

**Outcome.** Only the earlier governor meets both bounds, and it is worse on real processes. A mix of the other changes might, but it needs the benchmarks on a quiet machine.

**Test.** `TestMostClientsWaitForAboutOneOperationAtAPlainDisk` is marked as expected to fail, and fails outright if the waits grow past 28 and 14 ms.
