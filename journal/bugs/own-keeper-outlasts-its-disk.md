# A coordinator could panic as it stopped

- **Found by** CI, once, in `TestANewSet`, which stops a cluster several times in one process. Only the line `panic: pebble: closed` was kept.
- **Cause.** The catalog's leader waits only for a quorum of keepers, and calls each from a goroutine that nothing waits for. It calls its own keeper directly, so no server's shutdown ends that call.
  One that was late wrote to the log database after the coordinator had closed it. That loses no more than a crash, but also ends a process that meant to open its disk again.
- **Reproduced** with a patched build that delays the coordinator's own keeper by up to 340 ms, which gave the same line. Ten runs without the patch passed, so it is inferred that CI met this cause.
  The patched build also listed a process's goroutines as it closed its disk. With the fix, in 360 stops, only those of connections were left. We read the callbacks of timers, which that list does not show.
- **Fix.** `keeper.Store.Close` waits for the calls that use the disk, and refuses later ones. Waiting for each kind of goroutine would have to be repeated for the next kind.
- **Tests.** `TestAClosedStoreLeavesItsDiskAlone` and `TestCloseWaitsForCallsThatUseTheDisk`. Only the patched build shows that the coordinator calls `Close`.
- **Cost.** None.
