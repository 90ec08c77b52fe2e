# A rollback of a range closed its table again and again

- **Found by** an independent test, by reading.
- **How it showed.** On disks that were too slow for `--max-pause`, each switch was called off, and the job never ended.
- **Cause.** That counted as an obstacle that may pass. A range cannot be loaded instead, so it was always tried again, though each try stops its clients.
- **Fix.** After eight switches that were called off, the job ends with the reason. Waiting for a shard that is down closes nothing, and does not count.
- **Cost.** None. The count is in memory, so a new leader begins it again.
- **Test.** `TestARangeWhoseSwitchIsAlwaysCalledOffIsGivenUp`.
