# A burst of puts filled a log volume for good

- **Found by** an independent test of the [fix for logs that kept disks full](raft-logs-keep-disks-full.md).
- **How it showed.** With one node stopped, 24 clients overwrote pairs for 30 s. A 300 MB log volume reached 99% in 11 tries of 12, and in 5 it still held over 220 MB a minute after every table was dropped.
- **Cause.** One loop both cut the logs and compacted them. Pebble runs its own compactions before one that is asked for, so under fast writes `Compact` waited and nothing was cut.
  Each shard then kept its 16 MiB. On the full volume Pebble's own compactions failed and began again, and the wait did not end.
- **Fix.** Cutting has a loop of its own, which waits for no compaction (`replication/logspace.go`).
- **Cost.** None. Puts are still not held back for compactions, so a burst [can still fill a small disk](burst-outruns-compactions.md). On the 300 MB volume, logs now peak at 57 MB.
- **Test.** `TestLogsAreCutWhileACompactionWaits`.
