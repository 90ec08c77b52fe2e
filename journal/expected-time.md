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
it leaves out disks and processors. Timing the disks too is the next step.

## Time left

It is the bytes that all replicas still need, over the sum of the nodes' rates. Taking the latest node instead would count
work that is about to move. The rates are over a tenth of the time left, up to 30 s.

`time_left_error` is the worst of some hundreds of polls, so it is a harsh figure. The goal is 15%.

| Scenario | Worst error of each run | Why |
|---|---|---|
| `even` | 11%, 15%; 37% on 30 nodes | The last was about 1.4 s short, which passes 15% in the last 9 s. The tail of reading back and electing is not counted, and a busy machine probably stretches it |
| `slow-node` | 11%; 8% on 30 nodes | |
| `flaky-store` | 9% | |
| `store-bound` | 26%, 34% | The rate wanders while replicas share downloads |
| `request-bound` | 103%, 224% | Small tables load first, so bytes a second rise all the way. It needs files left over files a second, which nodes do not report |

## The bottleneck

At first a cause was named only while something was being done about it. In `slow-node`, no sample of the timeline, read
every 1.5 s, named the slow node. Now a node that stays under half the median is named for as long as it has work, and a
healthy job says whether its nodes wait for the store or are themselves the limit.
