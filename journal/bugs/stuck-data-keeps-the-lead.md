# A leader whose data could not be written kept the lead, if its log could

- **Found by** an independent test of disks, on real processes.
- **How it showed.** `data/` was a volume of its own, which froze on one node. The shards that it led served nothing, without end, beside two sound replicas. A flush that did not fit on a small disk did the same.
- **Cause.** A slow apply may be waiting for something other than the disk, so it marks the host as stalled only by way of a test write. That write went to the log alone.
- **Fix** (`internal/replication/stall.go`). Once an apply has waited for 20 s, the test syncs the data too. If that does not return, the host is stalled, and the others elect a leader.
- **Rejected.** Testing the data after 1 s, as the log is. Pebble holds writes back for seconds while compactions lag, and every node under a burst would give up its leads.
- **Cost.** Such a shard waits about 25 s, where a frozen log costs about 5 s.
- **Also.** At first the node did not count as `frozen`, since writes to its other volumes finished. [Each volume is now judged by itself](busy-volume-hides-frozen-one.md). On real processes, a frozen ext4 `data/` was named within 35 s, and its node counted as away.
- **Test.** `TestALeaderWhoseDataIsStuckIsReplaced`.
