# Tracing moves, and a zone that ends late

## The problem

On [150 real machines](../scale/real-machines-again.md), 21% of the replicas moved although the disks were equal. In the run of 36 TB, 31% moved, and the zone that lost two nodes
ended three minutes late. The job counted only a total. It now counts moves by cause and by cost. The causes below are inferred from the nodes' samples and a model: **no real machine has confirmed them.**

## The model

`test/simulation/machines_test.go` runs the real planner and leader over two passes. Speeds differ and drift, and a snapshot slows the second pass beside it. Where processors are
the limit a leader's replica costs 1.77 times another's, which follows from that run's 27.5 and 38 GB/s. Disks never fill, and a follower that is ahead of its leader pays for no SHA-256.

## Why replicas moved

**Wrong guess: noise.** With each of the 150 machines' recorded disk rates, the old rules moved only 3.7%.

That run also had three nodes that shared downloads, and so loaded in one pass. Such a node seems to have no second pass, so the forecast gave it late replicas. There they held tables up,
so other nodes took them, and the forecast gave it more. Three such nodes took the model to 17.7%, and real processes showed the same mix of causes.

| Rule | Moved, with equal disks and three such nodes | With processors as the limit |
|---|---|---|
| Before | 18.5%, 16.0% | 13.6%, 13.3% |
| The forecast leaves those nodes out, with the changes of the next sections | 6.2%, 7.4% | 11.1%, 10.6% |
| **And it uses speeds over as long as it looks ahead, and waits until an excess is a quarter of what can still move** | 4.9%, 5.2% | 10.5%, 10.3% |

Those are two seeds each, on 150 and 60 nodes. The model then had a flaw: a node forgot its one pass in each report of a loaded replica. Without it, the first seed gives 17.1% with the old forecast and 3.8% with the new.
In the second column the nodes' usual speeds alone call for 5%. Nearly all these moves were of replicas that had not begun, so with equal disks the job ends no sooner, and its tables open 2% sooner.
On 30 real nodes that overloaded four cores, one run each, `even` went from 54% to 14% and `brownout` from 48% to 30%, in the same time.

**Rejected:** [keeping a node from helping one that loads in one pass](one-pass-guard.patch), if it would then end a tenth late. With 9 of 30 such nodes that moved 11% for 18%, but opened tables at 0.87 of the floor for 0.76.

### A replica that never landed

An idle node took a replica if it would finish half a second sooner, by its last 3 s. Among many idle nodes one always seems that much faster, if a replica takes 9 s. In `thousand --scale 0.04`
one replica was still going from node to node a minute after it began. The taker must now also be a tenth sooner, at the lower of its two speeds. On that seed, moves fell from 74% to 30%, and tables opened at 0.97 of the floor for 1.41.
The job still took 1.39, for 1.42, and its links carried 3.9 copies. That was not traced.

## Why the zone was late

| Seen in the samples | About | Cause |
|---|---|---|
| It had 48 nodes for a whole copy | 0.6 min | |
| It loaded less than the others from the first minute | 0.6 min | Not known |
| Its nodes were a third idle for two minutes of the second pass | 1 min | The second pass yields to snapshots, and repair ran until nine minutes after the loss |
| Its fastest nodes ended early | 0.6 min | Probably their thin disks of 1 TB, which allowed 1.15 times the mean |

Repair chose the node that would finish first, and waited whenever that one had eight copies under way. With hundreds of gigabytes queued, eight copies never change which node that is.
Now any node that will end before its zone is as good as the first.

A zone cannot give its copy away. But hashing and reading back are the planned leader's work, so where processors are the limit it can give its leads away (`restore/leads.go`).

| 60 nodes, of which two are lost; two seeds, as shares of the floor | Repair ends | Tables open | The job ends |
|---|---|---|---|
| Before | 0.83, 0.80 | 0.78, 0.83 | 1.090, 1.089 |
| The new forecast, and sound speeds after a failover | 0.82, 0.79 | 0.82, 0.81 | 1.079, 1.081 |
| And repair onto many nodes | 0.61, 0.62 | 0.75, 0.76 | 1.077, 1.085 |
| **And shifting leads** | 0.61, 0.62 | 0.75, 0.76 | 1.051, 1.056 |

With no loss, shifting leads took 1.046 and 1.028 to 1.020 and 1.018. At first it seemed to reach the floor, because the model did not charge a new leader for what it had loaded already.
At the full 150 nodes and 152,650 shards, the job went from 1.069 to 1.038, and moves from 16.7% to 8.9%. So the model shows only about half of the real run's 1.18 and 31%.

## After a failover

A new leader took any first report on a replica for progress, once the session was half a second old. But a node needs seconds to report thousands. Hence 446 GB/s, and wrong speeds for the next 30 s.
A node is now measured once it has reported on all that it is to load. Until then, no replica leaves it for lack of room either, since all seem to be still arriving.

## Not done

- The 6.5 s of settling on the weak machines were two late replicas that moved by snapshot. They have [since come from the backup](moving-less.md#refilling-from-the-backup), which has not been timed there. Planning is unchanged.
- Shifting leads has been timed only in the model. It has [run once on real processes](../testing/leads-on-jobs.md#run-for-the-first-time).
