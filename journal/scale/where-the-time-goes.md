# Where the time goes, on real machines

## Questions, written before the runs

1. **1,008 nodes with 1.1 million shards.** At 47955238 a zone's loss failed nearly every request, and the cluster did not return from a restart. Ninety nodes on one machine now pass both.
   But they cannot show 1,500 connections a node, or a leader with a thousand sessions. Do the budgets and sleeping shards hold at that size, and what does the restore wait for?
2. **The whole 36 TB on 150 machines.** One machine cannot hash 108 TB in an afternoon. How far is the restore from what these machines can do, what do they do meanwhile, and why are the last ones last?

Each figure is from one run on virtual machines of unequal speed. Traffic between machines goes through tunnels that use their cores. Each machine sampled its own processors every few seconds, and the job and its nodes were listed every two.

## The main job: 36 TB on 150 machines

This is 3ad7c259, with 64,000 tables, 1.1 million files and 147,955 shards. Nodes had two cores, and coordinators four. These machines have 32 GB of disk, so each node had a [thin disk](../testing/thin-disks.md) and a store of its own on loopback, with `--source store`.
Every byte was downloaded, hashed, written and read back, but **processors are the only limit here, and the run says nothing about the four-hour window**. The leading coordinator was killed at 300 s, and two nodes for good at 400 s.
Clients sent 300 pairs of a put and a get each second to ten other tables.

**It took 1,580 s, which is 1.63 times the limit of 967 s.** The limit is the least CPU over the 280 cores that the hosts really gave:

| Work | How it was counted | CPU-s |
|---|---|---|
| The stand-ins for the store and the disks | Measured in the run | 191,000 |
| Receiving and writing three copies | 108 TB at 0.45 s a GB, the kernel's share of a node's profile | 49,000 |
| SHA-256, once | 36 TB at 0.67 s a GB, from the same profile | 24,000 |
| Reading the keys back, once | 36 TB at 0.19 s a GB | 7,000 |

`lab fetch` on all machines at once gave 189 to 519 MB/s, which would make 2,082 s. It is no floor on such machines, since it hashes every copy.

| Phase | Half | 90% | Last | Until the 90%, the machines were | Why the last were last |
|---|---|---|---|---|---|
| Plan, and split | | | 21 s | Waiting for the leader | One leader reads the manifest and writes the plan |
| Two copies, by tables opened | 44 s | 84 s | 1,157 s | Over the whole pass: 40% in the node, 22% in the store, 20% in the disk, 3% sending through tunnels, 6% taken by the host, 6% idle, and never waiting for a real disk | More work: the largest table is a quarter of the bytes. All machines end this pass together, as replicas move to the fast ones |
| The third copy, by machines that have downloaded their last byte | 1,515 s | 1,559 s | 1,569 s | 26% in the node, 26% in the store, 16% in the disk, 3% sending, 6% taken by the host, 19% idle | The fastest ended at 1,230 to 1,390 s, at the bound of 1.25 times the mean. The last were slower machines: 270 to 525 MB/s against 860, and the host took 44% of two. Some were a third idle |
| Settle | | | 1,580 s | Mostly idle, waiting for copies | Moves between nodes for balance, after the two deaths: 85 GB |

A client's pair took 99 ms at the median and 223 ms at the p99 of a typical five seconds (787 in the worst); idle, 15 and 37. None of 466,000 failed or was wrong, and four samples with 1.4 million keys equalled the seed.

What that says:

- **The machines were busy, so each needs less to do.** The nodes used 164,000 CPU-s where 80,000 would do. In the first pass a node used 1.73 s a GB, 45% of it in SHA-256; in the second, 0.85.
- **The tail is short:** 21 s from the 90% to the end. But the machines were under 80% busy for the last four minutes, which cost about 100 s.
- **Repair costs more than its bytes.** For ten minutes after the deaths, nodes loaded 410 to 445 MB/s where they had loaded 490, while each sent 9 MB/s to its peers. That is about 95 s, and much of it is the tunnels'.
- Seven nodes with sound machines were named as failing or stalled. Two that we traced had stopped reading their store for nine minutes after they sent snapshots for the repair. The second pass blamed "the nodes' links" at 91% CPU.
- The [last such run](real-machines-third-time.md#the-whole-36-tb) took 1,192 s on other machines and beside lighter clients. The two cannot be compared.

### Again, after the work on speed

This is eebf8c7c, set up in the same way on new machines, whose bare downloads were 2.5% slower in all. **It took 1,459 s, or 1.51 times the same limit.** One run of each cannot tell how much of those 8% is the code's.

| Phase | Half | 90% | Last | Until the 90%, the machines were |
|---|---|---|---|---|
| Plan, and split | | | 11 s | Waiting for the leader for 4 s, and then loading |
| Two copies, by tables opened | 26 s | 66 s | 1,061 s | Over the whole pass: 37% in the node, 23% in the store, 20% in the disk, 3% sending, 6% taken by the host, 6% idle |
| The third copy, by machines | 1,417 s | 1,451 s | 1,456 s | 23% in the node, 28% in the store, 16% in the disk, 2% sending, 6% taken by the host, 21% idle |
| Settle | | | 1,459 s | Mostly idle; 63 GB moved for balance |

The last machines were again the slower ones, at 300 to 610 MB/s against 850 to 1,200. Clients' pairs took 107 ms at the median and 219 at the p99; none of 439,000 failed, and 1.45 million sampled keys were right.

What stands in the way of the limit:

- **The nodes' CPU:** 140,000 s where 80,000 would do. The first pass now costs 1.61 s a GB and the second 0.70, so most of the difference between them, which is SHA-256, remains.
- **The last four minutes,** in which the machines are 40 to 77% busy. The fastest stop at the bound on balance, from 1,180 s on.
- **Repair:** the rate again fell from 510 to between 420 and 460 MB/s for eight minutes. Six nodes that had not been killed were again named as behind, so sharing a link between copies and downloads did not cure that.

## A million tables on 1,008 nodes

Twenty-one machines of eight cores ran 48 nodes each, so a node had a sixth of a core and 600 MB. Coordinators had eight cores. The backup had 2.2 GB in 1.1 million files, each a shard, and each node read a store of its own that answered in 30 ms.
**The limit is about 55 s:** 9 s to read the manifest, and the 45 s in which the machines, 87% busy, did nearly all their downloads in the first run.

| | 3ad7c259 | 4e12bfbb |
|---|---|---|
| The job; over the limit | 412 s; 7.5 | 230 s; 4.2 |
| The plan is written | 62 s | 102 s, while nodes load |
| Shards done: half, 90%, last | 165, 206, 403 s | 156, 198, 212 s |
| Tables open: half, 90%, last | 357, 397, 412 s | 150, 188, 216 s |
| The nodes' machines | 80% idle until the plan was written, and 55 to 70% after the first 45 s of loading | 27% idle while the plan was written, and 62% afterwards |
| What they waited for | The leader, which took in 12,000 shards a second, and later opened as many tables | The leader: two passes of 11,000 shards a second, one after the other |
| Why the last were last | The leader's view lagged, so it moved 103,000 replicas to about 30 nodes that seemed idle. Those got 660 partners, and held up nearly every table | Their turn at the leader came last. No replica moved |
| Sockets of a node: median, most | 130; 1,374 | 69; 82 |

A third run, at d06adebf, took **286 s** on other machines, and so shows no gain: 15 s to plan, 143 to write the plan, 89 more to load and 39 to settle. Its leader needed nearly twice as long to read the same manifest,
the hosts took 10 to 23% of the nodes' cores, and one machine stalled, so 10,388 replicas left it. The leader was still the limit, at 2.6 to 4.1 cores.

### Faults

Clients sent 300 pairs a second, two thirds to Zipf-chosen tables and the rest to any. No answer was wrong.

| Fault | Code | Result |
|---|---|---|
| A zone is cut off for 55 s, and returns | 3ad7c259 | 211 requests failed in the first 5 s, and none in the rest of the cut; 10 of 18,000 in the minute after it. The p99 was 1 to 4 s |
| | d06adebf, on the slower machines | 1 to 2% failed from 10 to 30 s into the cut, and almost none later; the median was 2 s for the first 20 s. A node had up to **671 sockets** |
| The leading coordinator is killed | 3ad7c259 | One request failed. Others waited up to 5 s, and `status` 23 s |
| | 4e12bfbb | None failed. The p99 was 1.3 s, and `status` took 5.8 s |
| Everything restarts | 3ad7c259 | **Nothing served for 3.5 minutes,** the last without clients. Over half of the nodes' CPU went to [asking each other for records](../cluster/restart-without-catalog.md#asking-everybody-kept-a-thousand-nodes-down) |
| | With that fixed, and a quicker start of coordinators | A quarter served from 60 s on, and no more. The machines were half idle: the leader sent few orders before the nodes gave their sessions up |
| | With sessions fixed too (af6c8d59) | 99% after 105 s |
| | 4e12bfbb, on its own restore, so with no node of 660 partners | A leader after 13 s; 90% after 45 s, 98% after 50 and 99.6% after 55. At most 136 sockets |
| | d06adebf, in which nodes wait for their orders and do not borrow | 98.5% from 40 to 45 s, and no failure later. `status` found nothing wrong at 85 s |

**Wrong guess:** that ninety nodes on three cores, which recover, had shown the restart's loops. Both causes above need a catalog that stays down for tens of seconds, and a leader with a thousand sessions.
