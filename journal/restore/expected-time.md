# Saying when a restore will end

An operator decides on two numbers: the time that a dry run expects, and the time left. Everything here was measured with
`lab bench SCENARIO --with-dry-run` on 32 shared cores that were about 90% busy or more, at `--scale 0.4` unless it says
30 nodes.

## The dry run

The store may be short of bytes or of requests, or the nodes' links may be the limit. The answer matters threefold: the
nodes must receive three copies, but the store need send only one.

| Option | Verdict |
|---|---|
| The coordinator reads a few files | Not built. It measures a link that the restore does not use |
| All nodes read at once | Not enough: the sum is the same whether the store or the links set it |
| **One node alone, then all** | Chosen. If the nodes slow each other down, the store is the limit |

The sample is drawn evenly over files (and over 32 MiB pieces of large ones), not over bytes. It then has the backup's mean
request size, so one rate in bytes covers both kinds of store limit.

| Expected over real time | All nodes first | Lone node first |
|---|---|---|
| `even` | 0.94; 0.93 on 30 nodes | 0.97 |
| `store-bound` | 0.92 | 0.86 |
| `request-bound` | 0.96 | 0.76 |
| `flaky-store` | 0.95 | |
| `slow-node`, slowed only after the probe | 0.88; 0.94 on 30 nodes | |

**A wrong guess:** that the order of the two probes was free. With all nodes first, the runbook's rehearsal, on a 10 MB/s
store, expected 91 s for a restore of about 30 s and blamed the nodes. The lone node had read slowly, presumably because
the store was still paying for 384 abandoned requests. With the lone node first, two dry runs both expected 31 s.

The probe writes nothing. From a local folder it expected under 0.1 s for a restore that took 1.2 s, so the output says that
it leaves out disks and processors. They are [now timed too](weak-machines.md#the-dry-run).

## Time left

### The first estimate

It was the bytes that all replicas still need, over the sum of the nodes' rates. Taking the latest node instead would count
work that is about to move. The rates were over a tenth of the time left, up to 30 s.

`time_left_error` is the worst of some hundreds of polls, so it is a harsh figure. The goal is 15%.

| Scenario | Worst error of each run | Why |
|---|---|---|
| `even` | 11%, 15%; 37% on 30 nodes | The last was about 1.4 s short, which passes 15% in the last 9 s. The tail of reading back and electing is not counted, and a busy machine probably stretches it |
| `slow-node` | 11%; 8% on 30 nodes | |
| `flaky-store` | 9% | |
| `store-bound` | 26%, 34% | The rate wanders while replicas share downloads |
| `request-bound` | 103%, 224% | Small tables load first, so bytes a second rise all the way. It needs files left over files a second, which nodes do not report |

### The present one

It divides what is left of whatever limits the job by the rate at which the job gets it (`coordinator/restore/timeleft.go`).

| The job | Time left |
|---|---|
| Is refused 2% of its requests | Files that have yet to come from the store, over requests answered a second |
| Shares downloads | The leaders' bytes over the store's rate, and half a second for their followers |
| Otherwise | All bytes over all nodes' rate, or the last node's time if that is up to half a shard later |
| Has a new leader, or is at a standstill | Bytes left over the mean rate so far. Nodes that have reported stand in for the others |

We recorded the leader's view at every poll of one full-size run of each scenario, at a load average of about 200, and replayed
the series through a model of each option. Worst errors, in percent:

| Option | `even` | `slow-node` | `store-bound` | `request-bound` | `dead-node` |
|---|---|---|---|---|---|
| The first estimate | 20 | 30 | 25 | 198 | 503 |
| Rates of the whole job, over half the time left; files when throttled | 18 | 29 | 18 | 21 | 51 |
| and the leaders' bytes when sharing | 18 | 29 | 11 | 21 | 51 |
| and 4 s or more of rates, measured once all nodes have reported; the mean until then | 16 | 29 | 14 | 18 | 24 |
| and a fixed 0.5 s for the tail | 10 | 18 | 14 | 18 | 13 |
| The last node's time instead, up to 1 s later | 14 | 9 | 14 | 18 | 12 |
| The same, up to 1.5 s later | 17 | 12 | 14 | 18 | 15 |
| Up to 1 s; rates over all the time left and 8 s or more; 0.2 s for followers | 14 | 9 | 11 | 11 | 12 |

The last was built. On new seeds it gave 10 in `even`, 18 in `slow-node`, 16 and 29 in `store-bound`, and 27 in `request-bound`.
Five series had been too few to fit the tails: idle nodes had meanwhile learned to take work, which shortened one, and both
sharing rows were short all the way. The tails became 0.6 and 0.5 s. Every full-size run since, on new seeds at a load of 60 to 150:

| Scenario | Worst error, percent | Why |
|---|---|---|
| `even`, and with `--first` | 10, 10, 10, 11 | |
| `slow-node` | 6, 6, 8, **95** | In the last, one node sat alone on its last shard. The estimate gave that node's time, and then the shard moved |
| `request-bound` | 11 | |
| `store-bound` | 25 | A second short in the last 3 s, presumably since the last leaders cannot fill the store |
| `dead-node`, before the tails changed | 49 | One sample, 8 s too long, as the new leader took over. The next was 0.5 s off |

The final measurement then gave 38, 9 and 29 in `slow-node`, each at its worst near the end. There were two causes. A node that slows
late keeps the shard that no other would finish sooner, and so ends up to a shard after the rest, where the estimate allowed half of
one. And its last megabyte seemed to arrive in half a second, on a link of 0.5 MB/s: bytes counted only once a request's 128 KiB
buffer was written, so a dozen requests held two seconds of them. The fitted tails had been covering for that. With bytes counted as
they arrive, and a named node's own time trusted up to a shard past the others', six new seeds gave 5 to 7 in `slow-node` and three
gave 5 to 6 in `even`. We changed both at once, so the figures do not separate them.

Seen there and left: a slow node whose bytes have all been asked for counts as waiting for others, so the status stops naming it and its
last shard is not weighed again.

Counting files assumes that larger files will go on raising the bytes a second, and no node knows how far its link allows that. They
are trusted up to fourfold, so a backup whose later files are far larger is given too long while its tiny ones load. Trusting
them fully would promise minutes for a restore of hours.

### Typical speeds

Speeds had come to be means over an eighth of the time left, which is 3 s in most of a lab run. So the estimate followed every wobble, and a slow start or an outage counted in full.
They are now the median of five parts of a span as long as the time left, from 10 s to 2 minutes. The estimate also counts what absent nodes had loaded, and 0.3 s for the end. These were not timed apart.
Each figure is one run on four cores of a shared machine, at 0.2 to 0.4 of the size except for `weak`. The earlier runs had the busier machine.

| Worst error, percent | Before | After | The dry run, over the real time |
|---|---|---|---|
| `weak/small` | 41 | 12 | 0.89 |
| `weak/large` | 19 | 12 | 0.92 |
| `request-bound` | 20, in the third release | 12 | 0.97 |
| `even`, `slow-node`, `dead-node` | | 11, 9, 12 | 0.97, 0.89, 0.88 |
| `store-bound` | 37 | **35** | 0.96 |
| `throttle-burst` | 191 | **101** | 0.92 |

With four rows at once on those cores, `store-bound` gave 46 and `dead-node` 70. In the last two rows the estimate is too long, presumably because nodes that share downloads have no speeds of their own,
and catch up faster than they had loaded. Dividing the store's bytes left by the store's rate was not tried again.

### A backup's

It was the bytes left over the last 3 s of rate. That rate is noisy and holds the slow start, and nothing was allowed for the last
node or the manifest, so the end was about 0.8 s short. We recorded the board at every tick of four runs and replayed them. Worst
errors, in percent, on a machine 50 to 60% busy:

| Option | `even`, 30 nodes | `even`, 9 nodes | `slow-node`, 9 nodes |
|---|---|---|---|
| The plain estimate | 88 | 37, 46 | 92 |
| The rate over the last 70% of the time | 66 | 37, 42 | 95 |
| and 0.4 s for the tail | 69 | 20, 38 | 84 |
| The fullest node's bytes, up to half a piece past the mean, and no tail | 74 | 23, 41 | 78 |
| The rate of the node at the 90th percentile, and 0.4 s | 35 | 18, 18 | 85 |

The last would promise too much wherever nodes really differ, so the third was built (`coordinator/backupjob/tally.go`). It starts afresh when the
limit changes or nothing flows. **A wrong guess:** the replay ended at the last piece and so left out the manifest, which the real
runs showed to be another 0.35 s. Both figures are fitted to this one scenario. Every real run, each on a new seed:

| Version | `even`, 30 nodes | `even`, 9 nodes | `slow-node`, 9 nodes |
|---|---|---|---|
| Before | 80 | 62, 61, 65 | 93 |
| Without the manifest's time | 59 | 35, 33 | 54 |
| As built, with the machine 63 to 83% busy | 51, 65 | 21, 28 | 44 |

That still misses 15%. What remains is up to 1.2 s at the end, when the last of 30 nodes is later than the last of 9, and about 35% too long in
the first 4 s. A slow node's pieces are overtaken only once another node is idle, and that wait is not counted.

## The bottleneck

At first a cause was named only while something was being done about it. In `slow-node`, no sample of the timeline, read
every 1.5 s, named the slow node. Now a node that stays under half the median is named for as long as it has work, and a
healthy job says whether its nodes wait for the store or are themselves the limit.
