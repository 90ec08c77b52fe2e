# A restart of a thousand nodes, and who goes first

## The problem

With [budgets](overload.md) and [sleep](sleeping-shards.md), 1,008 nodes with 1.1 million shards served through a zone's loss. But after a restart of everything they served nothing for 3.5 minutes.
The coordinators needed 40 s to lead, and a killed leader was followed by three others within a minute. Each node had a sixth of a core, and each coordinator eight.

## What the time went to

| Cause | How we knew | Cure |
|---|---|---|
| A coordinator replayed up to 2.5 rewrites of the catalog, at 12 µs a shard | Its profile; `BenchmarkRestart` | A rewrite weighs four times its size, so a checkpoint comes after 0.6 |
| It decoded its checkpoint on one core, and checked every field by reflection | Likewise | Batches side by side, and a list of the fields that can hide anything. 550,000 shards took 3.2 s on four busy cores, from 5.0 |
| A session waited twice for the leader's lock, one node to a turn, and each turn followed 20 ms of classifying. A node gave up after 20 s and queued again | For 35 s the leader sent 0.8 MB/s and used two cores, and then lost 750 sessions at once | Sessions open in shared turns, ahead of reports. A waiting node gets empty messages |
| Those that got through made their first orders all at once: 750 goroutines of 37 ms each | Each loss of the lead came in a burst of seven cores | One at a time on each processor |
| Each restarted node was registered by an entry of its own, and each entry waited for the lock. No read is confirmed meanwhile | After the two cures above, 666 nodes still waited 20 s, and the profile showed `Apply` at 2 s of CPU | 128 to an entry |
| Nodes that waited for orders borrowed records. They did not know the cluster's version, so none of those shards slept | Replicas' rounds took 27% of the nodes' CPU, and only 59,000 shards slept | No borrowing for 30 s once a leader has answered; the folder's mark allows sleep |
| A node started a goroutine for each of up to 1,024 shards at once | See below | 16 at a time |
| One `slices.Concat` of a million planned shards took 1.4 s, in memory that the virtual machine had never touched. A collection waited for it, and all else for that | The leader's peers did not hear it, though it counted no silence; the profile had `memmove` and `procyield` | That step works in place |

## Go runs the network last

On ninety crowded nodes, two thirds of the lost sessions were ended by the node, which said that the coordinator did not answer. The coordinator was idle, and sent twice a second.

A busy Go processor does not poll the network itself. The runtime's monitor puts the goroutines that it wakes in the global queue, which gets one turn in 61 while the local queue has work. Timers and new goroutines go to the local one.
So a flood of short tasks starves exactly the readers, while the timers that count silence run on time. The same held for heartbeats between nodes, and holds for a keeper's calls.

`parallel.Yield` goes to the back of the global queue. The three timers that count silence call it first, and so does the loop that starts the work on a node's first orders.

| Ninety nodes on two cores of a busy machine; one run each | Before | After |
|---|---|---|
| Requests served from 30 to 38 s after a restart | 0 to 19% | 95 to 100% |
| Changes of liveness | 7,400 | 1,500 |
| Sessions lost | 96 | 0 |
| Connections accepted, of about 3,000 that are needed | 6,200 | 3,500 |

That step also had a test of a path hand its connection to the waiting dial, and bounded the leader's tests of nodes. They were not measured apart, and the first run was profiled while the second was not.
With the later changes, the cluster served from 23 s on. In the cut, a thousand log lines of handovers became none, as leaders are no longer evened out among the survivors.

## On the real machines

Each row is one restart. Only the last two began from a cluster that had been restored without needless moves, and so had 80 connections a node.

| With | A coordinator leads after | Requests served |
|---|---|---|
| None of this | 40 s | None in 3.5 minutes |
| Quicker checkpoints, and fewer calls to borrow | 28 s | 25% |
| And sessions in turns | 22 s | 99% after 105 s |
| And the new rule for checkpoints, and a cheaper leader | 12.5 s | 99% after 55 s |
| All the cures | Not noted | 98.5% after 40 s, and all after 45 s |

`BenchmarkRestartOfModelNodes` has the leader's part with all the cures. With 1,008 nodes and 550,000 shards on four cores, which the model nodes share, all had sessions after 1.4 s and orders after 7.1 s, and every shard was heard of after 9.9 s.

## What is left

- In that last run, on slower machines, a zone's cut failed 1 to 2% of the requests from 10 to 30 s, with a median of 2 s. It was not profiled. The leading coordinator was in the lost zone.
- Two machines had nodes with up to 671 connections in the cut. They still had over 430 after a restart, so we take them to have been given too many partners by the restore.
- `status` waited 6.5 s for a new leader to meet every node.
- `many-shards/uneven` ran only at a fifth of its size, on a busy machine. Look-ups had a p99 of 424 ms as a zone returned, and `status` took 0.6 s under a new leader. At 0.08, the figures before and after these changes were 416 and 468 ms, and 0.72 and 0.56 s.
- `TestStalledWitnessesStillConfirmReads` fails if its leader is starved for 3 s, since it has made elections impossible. One forced false alarm gives the very state that a loaded machine did.

## Wrong guesses, and what was not built

- We first took the leader's link for the limit, since the first orders come to 650 MB. It had sent 85 MB/s.
- **Sending only the records that have changed** would make a change of leader nearly free. After a restart the nodes have none, so the turns are needed anyway. A lost session still costs all of a node's records and reports.
- **A longer limit on a session's silence** would have hidden the starved readers.
- **Keeping a replaced witness out for a while.** A node changes witnesses at most once a beat, and a change costs about as much as two seconds of its usual calls to them.
- **Keepers in processes of their own** would be the only share that nothing can take. A keeper still waits for its node's share of a core. The catalog needs four of six, and one that is 5 s late is replaced, which costs the leader a whole checkpoint.
- The runtime's monitor itself takes 11% of a crowded machine, and Pebble's statistics 3 to 7% of a restart.
