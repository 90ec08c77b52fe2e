# When another program kept two disks full to the last byte, one delete stopped all reads

- **Found by** an independent test of full disks.
- **How it showed.** A growing file filled two of three disks, and took each reserve as the node freed it. Once a delete had to wait for room, the shards on those nodes lost their leaders,
  and even tables that nobody wrote to could not be read. About one run in ten lost its reads before any delete.
- **Cause.** A log write that waits marks the whole host as stalled. Its leaders stepped down, as did those with two stalled followers, and a new leader needs log writes.
  In the runs with no delete, the logs showed a log write beginning to wait just after the first disk counted as full, which is when its leader hands over, and the second disk's at the election that followed.
- **Fix.** A leader never steps down because of a stall (`replication/stall.go`). It refuses writes, and serves reads unless the others look able to elect another.
  On a full disk it applies what is committed before it appends, since reads wait for the first and the second may never return.
  A new leader whose first entry is stuck [serves reads too](full-disk-and-crash-stop-reads.md).
  A drop did the same harm in 4 runs of 4: its entry fitted in the log's last page, and applying it then waited for room. A leader now proposes an order only if its disk has room, or takes a test write.
- **A fix that failed.** The leader stepped down only if the others were live. Two disks are seldom noticed at the same moment, and an idle one shows nothing until it has to vote, so the election began and stuck.
- **Rejected.** Refusing deletes when no byte is free: `df` shows none while root can still write, and the drop that would help would be refused. A preallocated log only puts the wait off.
- **Cost.** Reads can pause for about 4 s, between the first stall and the second. If the leader crashes too, [followers serve the reads](no-reads-without-an-election.md).
  A drop holds up its own shard's reads if the last room is taken just after the leader has checked for it.
- **Tests.** `TestReadsGoOnWhileADeleteWaitsForRoom`, `TestReadsGoOnWhileADropWaitsForRoom`, `TestALeaderThatCannotBeReplacedServesReadsThroughAStall` and `TestAWriteThatWaitsForRoomHoldsUpNoRead`.
