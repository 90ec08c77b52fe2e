# An outage of reads broke each leader in turn, and left only the laggard

- **Found by** a developer who looked for other places where [a passing fault](read-outage-empties-disks.md) is taken for a lasting one, and shown on real processes.
- **How it showed.** One node returned after missing 13 MB of puts, while reads of the other two nodes' logs failed for 12 s. Both of their replicas were broken for good, and the shard stayed down.
  `status` advised `recover --shard`, from the one copy that lacked those acknowledged writes.
- **Cause.** A leader reads old entries from its disk for a member that lags. Any error there broke the replica, and the node then stored that. The next leader met the same error.
- **Fix** (`internal/replication/environment.go`). A failed read of the log database stops the replica as a closing host does, and ends the run. The process opens its disk again, which reads all of the logs.
  It goes on if they can be read, waits during an outage, and [gives the disk up](bad-sector-at-start-up.md) only if the cluster serves without it.
- **Rejected.** Repeating the read in place. With a bad sector the replica would hang for good, and nothing would report it.
- **Test.** `TestAFailedReadOfTheLogBreaksNoReplica` in `internal/node`.
- **Cost.** One failed read of a log now restarts the whole node within its process, which takes about a second, where it used to cost one replica a copy.
