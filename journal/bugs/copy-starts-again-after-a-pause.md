# A copy started again after each pause of its path

**Found by** an independent test at scale.

**How it showed.** A path paused for 10 s in every 15. A copy that needed 21 s never ended, nor did the drain that waited for it.

**Cause.** A snapshot was one HTTP request. The leader cancelled it once the peer was not live, and the transport after 6 to 9 s of silence. The receiver then deleted what it had.

**Fix** (`replication/outflow.go`, `inflow.go`). A snapshot outlasts its connection. The sender keeps the last 16 MiB that it has sent, asks how many bytes have arrived, and sends the rest.
The receiver's machine reads one stream throughout, so its running checksum covers the seams. Both sides give up after a minute without progress, and the sender at once if nothing listens at the address.
A paused snapshot gives up its slots on both hosts, so a dead peer holds up no other.

If it is the sender that pauses, another member leads and begins the copy again. It handed the lead back after each pause, which ended its copy too. It now finishes that first.
A snapshot still belongs to one leadership, so pauses that keep costing a shard its majority restart it.

| Rejected | Why |
|---|---|
| Keep the connection through the pause | A forgotten connection [must be given up](snapshot-on-a-dead-connection.md), and TCP's own backoff can miss a short opening |
| Make the stream again, and skip what has arrived | It needs no memory. But reading a large shard again takes longer than the path is open |
| A request for each piece | A piece that is large enough for a fast link never ends on a slow one |

**A wrong guess.** The first test left the path open for twice the copy's time, in eight rounds, and still failed: 790 kB of 1,050 had arrived. After each pause, the tests of the three nodes' paths took about 130 kB of the 250 that the link carried in a round.
The test now goes on pausing until the drain has ended, which it never did before.

**A later fault.** That test failed in about one run of 20. If the path paused just as the last bytes arrived, the answer was lost, the receiver forgot the snapshot, and the sender began it again.
The receiver now keeps a snapshot's outcome for a minute.

**Cost.** Up to 16 MiB for each snapshot that is being sent. A silent peer pins the sender's files and log for up to a minute. If the sender is killed, the receiver keeps its part for a minute, or until the next leader's first try, which is refused. With an earlier release on either side, a copy starts again as before.

**Tests.** `TestACopyGoesOnAfterEachPauseOfItsPath`, `TestACopyEndsThoughItsPlannedLeaderKeepsPausing`, `TestASnapshotGoesOnAfterItsConnectionBreaks`, `TestASnapshotIsReadAgainFromAnyOffsetThatIsKept`.
