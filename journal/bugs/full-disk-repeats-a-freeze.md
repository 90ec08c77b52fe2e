# With one full disk, a merge that could not finish paused a shard again and again

- **Found by** an independent check of clients' histories, on real processes.
- **How it showed.** One of three disks was full, a shard took a put, and a drop made its left neighbour small. The shard then refused reads and writes for 3 s in every 18 s, while `shards` said `serving`.
- **Cause.** The full member is sent nothing from the put on, so it never applied the freeze, and the merge was called off after `freezeLimit`. The shard still counted as healthy, so the merge began again after `mergeRest`.
- **Fix.** A shard is no partner for a merge while its leader says that a member lags, or while a member's disk is full (`census.viable`). A disk that takes the freeze might not take its end.
- **Cost.** Small shards stay unmerged until the disk has room or the replica has moved.
- **Test.** `TestAFullDiskDoesNotKeepFreezingAShard`.
