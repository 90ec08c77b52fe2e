# Placing each replica once, when nodes and zones fail at the peak

## The problem

On 150 real machines, a restore lost its leader at 42 s, two nodes of one zone at 59 s, and another zone for 20 s at 87 s. It took 3.1 floors, loaded 84 GB twice,
and moved 359 finished replicas for balance. Its rate fell by a third after the two nodes died.

## The model

`test/simulation/peak_test.go` runs the real planner and leader over 45 nodes with 46 replicas of 200 MB each, and a floor of 161 s. Processors differ by a factor of two, drift, and jitter,
and the disks have one cap. With no fault it takes 205 s, and moves 13%. The model charges a snapshot to both ends at 25 MB/s, which is kinder than real nodes are beside clients.

Real processes ran too: 15 nodes with a fifth of a core each, of which one died at 14 s, and a zone was off from 22 to 32 s. Those are single runs on a machine at a load of 40 to 130.

## Why finished replicas moved

| Cause | Change |
|---|---|
| A zone's replicas of tables that were still hidden, which is most of the bytes, were moved to the other zones after 8 s. Each then had to move back, by a snapshot | They are waited for as long again as the job had run, up to two minutes. Tables that are wanted first wait no longer than before |
| A shard with one replica on a dead node and one in that zone was started afresh. So it was in the moment after the zone's return, before it had elected a leader | It waits for the zone too |
| The balance bound was 1.25 times the mean of the nodes that were present, so half as high again while a zone was off. Fast nodes took more than they could keep | `Round.MayGain` uses the mean that the job will end with. Stealing keeps to it, and repair prefers it |
| A census evened the counts out while a dead node's replicas were about to raise the mean | It waits for that repair |
| A move of a shard that its own batch sealed was refused, but had counted against its node's bound | Such a shard is left to the next round |

| In the model, a zone off at 100 s; three seeds | The job | Tables open | Tail | Moved | For balance | Loaded twice |
|---|---|---|---|---|---|---|
| No fault | 204 to 206 s | 146 s | 1 to 3 s | 13% | 0 | 0.1% |
| Before | 286 to 296 s | 204 s | 18 to 28 s | 50% | 205 to 228 | 12% |
| Now | 219 to 224 s | 169 s | 1 to 2 s | 14% | 0 | 0.1% |

With everything in this entry and all three faults, 150 modelled nodes take 1.37 floors, move 15%, load 0.6% twice and copy nothing (one seed).

The wait is nearly all of the gain. The bound matters by itself where speeds differ more: with 18 nodes at 0.25 to 1.2 of the cap, the job took 187 s without it and 141 s with it, and moved 34 replicas for balance or none.

On the real processes the job went from 184 to 113 s, moves from 107% to 30%, bytes loaded twice from 39% to 4%, and moves for balance from 127 to 8.

**The cost:** if a zone never returns, hidden tables open up to two minutes later. Only [a leader that saw the zone go](../bugs/new-leader-restarts-the-wait-for-a-zone.md) waits so long.

**Wrong guess:** that the mean of the present nodes' own replicas would do for the bound. It is too high if one of the present zones has lost a node.

## Why the rate fell

When a node is away, the late replicas of its shards load at once, since those have one copy. The shard then had no late replica, so its record forgot what it was made of, and
the dead node's replica was replaced by a snapshot, although nobody had written to it. A node that receives a snapshot keeps one request of its second pass in flight, and the whole zone was receiving them.
That is from reading the code, and from the model, where half of a dead node's sealed replicas were copied. The real run also had nodes that wrongly took the store to be the limit, and we cannot say how much of the fall was theirs.

A shard that has had no order since its seal now keeps the few fields that a new replica needs, while its job runs. The proof is positive: its gen is still that of the seal, and its end is the same.
Clients' writes need no proof. As [before](moving-less.md#refilling-from-the-backup), the new replica loads only once it has been sent the log from its origin, replays that on top, and otherwise gets a snapshot.
It is a learner until then, and the old replica stays a member.

| Option | Verdict |
|---|---|
| Keep the whole description, and drop it from all shards when the job ends | Not built. That changes every record at once, and sends each to three nodes |
| Work it out again from the plan | Not built. The first state must be exactly the founders', and a mistake would be silent |
| **Keep six fields until the record next changes** | Chosen. By our count about 90 bytes of memory and 25 of checkpoint for each restored shard |
| Load such shards from the backup for every kind of move | Built first. These loads go ahead of the first pass, and `TestWorkStaysInItsZoneWhileTheBoundAllows` failed. Only repair does it |

A late replica also cut its log when it was filled, even if that held no command. Had it then come to lead, it could only have sent a snapshot. It now keeps such a log, as the other founders do.

With whole processes on a simulated clock, a dead node's 6 to 10 sealed replicas came from the backup, but for those that had been written to. Before, at most 2 of 9 had. In the model snapshots fell from 1% of all bytes to none, **and the job ended no sooner:** 211 to 222 s both times.
Any gain is where snapshots are slow, as they were on the real processes: about 3 MB/s for each node, against 22 from the store.

## Moving less with no fault

The second pass is shared out on a forecast. A node gave late replicas away once its excess was a quarter of what it could still give, which was often after a few seconds of evidence, and got some back later.

| That share; means of four seeds | Moved | With drift and jitter twice as large | The job |
|---|---|---|---|
| 0.25 | 12.9% | 16.5% | 204.5 s; 213.9 s |
| **0.6** | 12.3% | 14.6% | 204.3 s; 213.9 s |
| 0.6, and a giver must be behind by 10% of the time left, not 5% | 11.8% | 14.4% | 204.6 s; 214.7 s |
| 0.85 and 10% | 11.3% | 13.9% | 204.9 s; 214.2 s |

## On 45 real machines

With the wait for zones and the bound, but before the rest of this entry, a job with those faults took **1.26 floors** of 162 s, and 1.06 with none. Each is one run, on machines that were a quarter idle.
No replica moved for balance. The zone that lost two of its 15 nodes ended at 194 s, where its disks need 187. The one that was off ended at 203 s, and the third at 170.

A log of each move showed a waste that no model had. 39 sealed replicas moved to idle nodes, and most takers seemed to stand still about 4 s later.

| Cause | Change |
|---|---|
| Between its load and its promotion, a joiner reported that it had no bytes. Its node's progress over 3 s was then nothing, so it lost the replicas that it was loading, and their takers did the same | A joiner's bytes count from its load on |
| A replica with under 10 MB of 215 left moved, 11 times, because at a speed of nothing any rest takes for ever | What is left is judged at the higher of the node's two speeds |

Neither has been timed on real machines. By that log they concern 22 of the 78 moves to idle nodes, besides the moves back.

## What still sets the time

- **Zones.** Each loads a whole copy. On 18 real machines, the six that ended 10 s after the rest were exactly one zone, which had most of the slow ones. No move can help that.
- **The bound, in small zones.** A zone of five that loses a node needs 1.17 times the mean on each of the rest, so its slowest node keeps nearly a full share. On the real processes one such node ran alone for 14 to 86 s.
  In `weak/fleet` on 12 nodes, the fast ones reached the bound and idled for the last 15 s of 65.
- **Small shards.** A job waits for the merges of its small neighbours, which took 3 s there. The bound allows for the merges that are known, yet 4 to 8 replicas still moved for balance after them. We did not find why.
- A shard whose first replacement has settled no longer names all its founders, so a second one is copied.
