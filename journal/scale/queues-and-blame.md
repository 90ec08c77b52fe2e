# Queues that look like failing nodes

Each figure is one run on a quiet 32-core VM, with the data in RAM and with profiles taken throughout, unless it says otherwise.

## The problem

`many-shards/1m` had taken about 370 s, and then over 500 s on 9a20f0b, with 48 s for its last 25 tables. We suspected [turns](taking-turns.md), the earlier checkpoints, and reports that share a turn at the lock.
**It was no steady regression.** A second run on 9a20f0b took about 300 s, including the lab's check of the shards afterwards. The slow tail did not come again, so its cause is not known. That run showed two faults.

| Time into the job | What happened |
|---|---|
| 9 s | The other coordinators lost the leader while it read the manifest. The next one began the plan again |
| 60 to 215 s | Loading, on all 32 cores. A replica costs 1.25 ms, with [the same flat profile](cheap-replicas.md#what-is-still-missed) as before. **Healthy nodes were called failing 30 times**, always for not taking over as leader |
| 213 s | 99% loaded, and 209,000 tables open. The leader's decisions and their applying had used a third of a core, so by reading they wait for the lock and the keepers |
| After 225 s | The rest opened. A third of the time in decisions went to evening out leaders |

A verdict moves all of a node's 11,000 leaders, which fills the queues that cause the next verdict. Its probation doubles each time. That could make a tail, but we did not see it do so.

## Whose delay it is

By reading, a successor was charged for two queues that are not its own. The old leader gives only eight handovers a turn at once. And a busy coordinator leaves reports in their streams, up to 1 MiB for each node.

| Option | Verdict |
|---|---|
| Allow every node the leader's own lag | Not built. It measures the decisions' backlog, which was 30 s in one run while reports were under 0.1 s old |
| Charge no node while any handover to it is queued | Not built. Retries to a broken node would keep the queue full, so it would never be blamed |
| **The leader's report says that a first try is queued, and the order begins after that** | Chosen |
| **An order may also take as long as the node's reports are queued** | Chosen. Reports already carry the age of their session |

One run of `many-shards/uneven` with both logged at most three verdicts, since none was among its ten most frequent messages. Reports were up to 3.5 s old as the zone returned. `many-shards/1m` was not run again.

## The leader that was lost while planning

The splitter grew its lists by appending, and Go cannot interrupt such a copy. On another machine, the collection during the split lasted 0.7 s, against 0.3 s at most for those before it. We guess that a fresh VM, whose memory
is slow at first touch, stretches that past 3 s. The lists are now allocated once. **That this keeps the leader is not shown.**

## `many-shards/uneven`

Timers in the leader told waits for its lock from waits for its keepers.

| Seen | Cause | Change |
|---|---|---|
| With a zone paused, look-ups had a p99 of 1.2 s and `status` took 2.4 s | No wait for the lock passed 50 ms. For about 6 s the keepers took 0.4 to 1.3 s to confirm a read. They are nodes, at the lowest priority, amid 47,000 elections | `status` asked them twice, and now asks once. A lease would spare look-ups the question, but reads must not depend on clocks |
| All served about 54 s after the restart | The nodes were busy for 33 s, with 700 CPU-seconds, so this machine cannot reach 15 s. Then the leader caught up. Its lock was 80% busy: 16 s deciding, 13 s listing shards for the lab, and 7 s taking reports | A listing describes 256 shards in a hold, not 2,048, since a reader gets the lock after every writer |
| One hold of 1.4 s near the job's end | Saying why the job had not ended took a look at every unreported table | It looks at 256 units |
| The decisions stood still for about 30 s in the restore | Keepers took 1 to 4 s to answer, on full links of 1 to 2 MB/s | None |

A run with these changes was verified, but other output crowded out its figures, so **their gain is not measured**.

| Other options | Verdict |
|---|---|
| Merge a node's queued reports at the leader | Not built. By estimate it would cut a restart's reports to a quarter, but speeds are measured from their spacing |
| Check a log entry for unknown fields by visiting only those that are set. The check is 29% of applying | 1,000 seals took 5 and 7 ms against 7 and 10, and new shards were no faster, on a busy machine. Not kept |

## `thousand`

| Run | Result |
|---|---|
| On a VM that had already run another row | The job succeeded in about 150 s, or 1.7 floors, and the leader used 1.1 cores. The lab then died without a word while it read the keys back. We take it to have run out of memory: each node sized its heap for the whole machine |
| Nodes are told that they have 500 MB; a fresh VM | The cluster never started. The leader used 6 cores, and after 215 s the links ran out of descriptors |
| And processes start 30 ms apart; a fresh VM | It started in 34 s. The job had not ended after 250 s, and the leader used 2 to 5 cores |

The last two have no profile. Generating the backup took them 24 s, against 6 s, so their machines were slower. With 200 nodes on four cores, the first and last builds cost the same: 6.2 and 6.1 CPU-seconds of the leader in 36 s.

A quarter of that was `collectWitnesses`. **Each change to any node makes every session rank all nodes again,** so starting the nodes one by one costs the cube of their number. It is the first suspect for the 6 cores, and is not mended.

The idle first 25 s are not the shared disk, [as we had guessed](taking-turns.md#thousand). Twelve nodes with the same manifest and links took 21 s to begin, of which 5 s read the manifest.
The rest writes the plan to keepers, whose links carry 0.2 MB/s. [Compressing those writes](compressed-appends.patch) took the 21 s to 14 s. It was not kept: it makes every server accept compressed
requests, and the budgets for requests were not designed for those.

## A backup beside a full cache

[The study of dense nodes](full-density.md) saw 3.0 to 3.4 GB of 4.3 in a backup. We ran `dense --scale 0.05`, which is 36 GB a node, on four busy cores. In place of its middle stages, 300,000 uniform requests filled the caches.
A node had peaked at 1.32 GB before the backup, and at 1.92 GB after its 142 s. None of 71,000 requests failed, and the slowest took 0.65 s. Full density is still not measured.

A view still keeps Pebble's own files. That [needs a change in Pebble](full-density.md#what-only-a-change-in-pebble-would-give), and nothing new was tried.
