# A short outage of reads left sound copies marked as damaged

- **Found by** an independent test of storage.
- **How it showed.** Reads of table files failed on all three nodes for two seconds, as in an outage of shared storage. From then on `status` said that the shard had no whole copy, and advised dropping its tables,
  although gets and puts worked. After a restart `verify` passed.
- **Cause.** One failed read marked a replica as damaged, and no later good read cleared the mark.
- **Fix** (`internal/node/recheck.go`). A marked replica reads its whole span again, past the block cache, after 1 s and then at doubling intervals up to 30 s. Only a whole read clears the mark; a drop used to clear it unseen.
  While the outage lasts the report is true, and its advice now begins with mending the disks.
- **Rejected.** Not marking a replica for an input/output error. A bad sector gives nothing else, and would never be repaired.
- **The same mistake elsewhere.** An outage also [emptied disks](read-outage-empties-disks.md) and [broke replicas](failed-log-read-breaks-replicas.md).
- **Test.** `TestACopyCountsAsWholeAgainAfterAnOutageOfReads` in `internal/node`.
- **Cost.** A damaged replica is read up to its damage again and again, one at a time on each node, and each for at most a twentieth of the time. The report can lag the outage's end by 30 s.
  Once one copy is sound again, the coordinator may begin to replace another that has yet to be read.
