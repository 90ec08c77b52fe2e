# Measuring on many machines

The plan was four runs on small virtual machines, each only once the one before had passed: a dozen machines under real
faults; 150 one-core nodes with 32 MB files; the same with 64,000 tables and 1.1 million files, with and without faults;
and about 1,000 machines once.

## Serving terabytes from small machines

150 nodes at 60 MB/s read 9 GB/s, and 1,000 nodes with more data than memory need a backup of nearly 2 TB. A store
machine has a 32 GB disk and 4 GB of memory per core.

| Option | Cost | Verdict |
|---|---|---|
| Each store machine keeps a slice of a real backup | 60 or more machines for 2 TB, read at disk speed, and requests must be routed by name | Not built |
| Make each file from the seed when it is asked for (`lab gen --virtual` wrote the manifest for this) | At 140 MB/s a core, 64 cores for 150 nodes and 430 for 1,000. The manifest needs every file made once beforehand, and a range request makes the whole file | Removed; nothing ever served it |
| The nth file of every table has the same bytes, as hard links (`lab gen --distinct`) | 242 GB in 64,000 tables and 1.1 million files took 45 s (51 CPU-s) to make and 2.1 GB to hold, in tmpfs on a busy machine | Chosen |

Files hold table-relative keys, so one body is a valid file of any table. The emulator needed no change. Nodes cannot
profit: they keep no cache by digest, and each name is requested, hashed, written and read back. Two things are lost, and
belong beside any figure. The largest table is cut to about `--distinct`, not a quarter of the backup. And a check cannot
see two tables' nth files changing places; the one-machine benchmarks and fault tests, whose tables all differ, can.

A job has one URL for all nodes. Without `?endpoint=`, each process's standard `AWS_ENDPOINT_URL` picks its store machine,
and since a backup is a pure function of its flags, every store makes its own identical copy.

`lab fetch` is the floor (download, hash, write, sync), and `lab check --part` shares the reading of every key among
machines. `lab check` used 25 CPU-s for 15.5 million keys (1.6 GB stored), so a node's machine can check its own share of
a large run in about half a minute.

## A rehearsal on one machine

Four nodes with `GOMAXPROCS=1` and their data in tmpfs, the store at 30 ms (p99 200 ms), and a 150-node run's share of
the work: 6.46 GB in 1,706 tables and 29,333 files, 4.8 GB a node. `lab chaos --external` ran beside it, with no faults.
The machine's load average was above 120 on 32 cores, so only the CPU figures mean much. One run.

| | |
|---|---|
| Restore | 63 s, of which the last tenth of the bytes and settling took 19 |
| Node CPU | 30 to 32 s each, or 6.5 CPU-s per GB per replica, with the clients' requests |
| Node peak memory | 270 to 323 MB during the restore |
| `verify` | Every replica equal to the backup; 28 to 31 CPU-s a node |
| `lab check` | A quarter of the keys, all right |
| `lab chaos --external` | Passed |

This says nothing about real disks, networks or power cuts.

## Getting machines

Three requests for 10 to 13 machines were refused over 20 minutes, and the fourth was met. Of 197 more, 176 started. So
the large runs had 135 nodes, not 150, and fewer once some had been destroyed. **The run of 1,000 machines did not
happen**: no time was left, and the largest cluster was 183 machines.

## Ten machines under real faults

Three coordinators and six nodes of one core in three zones, run by `serve` in a restart loop (the systemd unit in
docs/deploy.md was not tried). A tenth machine ran the store and `lab chaos --external`. A power cut drops unsynced writes.
The three runs shared one cluster.

| Seed | Faults | Reads, writes amid faults | Result |
|---|---|---|---|
| 1 | In 110 s: seven power cuts of one machine and one of all nine, three partitions, a pause | 14,405, 14,533 | Passed |
| 2 | In 135 s: two one-way partitions; a node destroyed and back empty 47 s later; a coordinator destroyed | 21,261, 23,768 | Passed |
| 3 | In 45 s: that coordinator back empty, a coordinator paused, a one-way partition, a power cut of all | 7,519, 7,148 | Passed |

The empty node and coordinator rejoined under their old names with no operator step.

## The first round: 135 nodes

Virtual machines (AMD EPYC where checked): nodes of one core, 4 GB and an 8 GB loop-mounted ext4 disk, in three zones;
three coordinators of four cores; 44 stores of two cores at 30 ms (p99 200 ms), 36 to 51% idle at the median. Traffic goes
through tunnels that use a node's core, and processors differ by up to a factor of two. Every run had a fresh cluster and
`--shard-size 256MiB`, and is timed from command to success. Rates are three copies of the stored bytes per node.

Both backups use `--distinct 2GB`, with the limits given above, and each was generated once for all its runs.

- **Large files:** 262 GB, 135 tables, 8,100 files of 32 MB; 5.8 to 6.0 GB a node.
- **Many files:** 218 GB, 64,000 tables, 1.1 million files; 4.8 to 5.0 GB a node.

A and B are two changes that were tried and dropped; see below. **Only the first run had neither.**

| Backup | Nodes | Changes | Seconds | MB/s a node | First 90% | Last tenth | Moved | Checked against the seed |
|---|---|---|---|---|---|---|---|---|
| Large | 135 | None | 102.2 | **56.9** | 70 | 21 | 273 | All 2.5 billion keys, and `verify` |
| Large | 135 | A | 87.7 | 66.3 | 83 | 23 | 398 | 2.5% of keys |
| Large | 131 | A, B | 103.2 | 58.1 | 76 | 18 | 327 | 2.5%, and `verify` |
| Many | 135 | A | 91.8 | 52.8 | 62 | 23 | 271 | 2.5% |
| Many | 131 | A, B | 111.4 | 44.8 | 62 | 13 | 70 | 2.5% |
| Many, faults | 135 | A | 150.5 | | | | 407 | 2.5% |
| Many, faults and clients | 133 | A, B | 143.3 | | | | 284 | All 2.1 billion keys, and `verify` |

The goal of 60 MB/s was met in one run of three, and not by the code as it stood. `lab fetch` on the same 135 machines,
once, gave 94 MB/s at the median and 64 on the slowest, which took 91 s: a restore with fixed shares could not have
beaten 64. The first run was also the machines' first use, and started at 65 MB/s where the later ones started at 95 to 100.

No run left a small shard. Replica and leader skews were 1.13 to 1.25, and no node below P5's minimum went unnamed. In the
fault-free run of many files with A, half the tables were usable after 13 s, and `job show` took at most 0.16 s as a whole
command. Resident memory, sampled every 5 s, reached 155 MB on a node with large files, 310 MB with many, and 260 MB on a
coordinator. No log held a warning, an error or a crash.

**The nodes' one core is the limit.** It was never idle in the second run: 22% user, 55% kernel, 20% taken by the host;
the tunnel accounts for 12 of those points. Of the process's own samples, 33% were writes, 28% read-back and 23% SHA-256.

### Faults

At 10 s the leading coordinator lost power for 5 s; at 24 s every node and coordinator did, for 3 s; at 42 s three nodes
and a coordinator were cut off for 10 s; at 55 s a node lost power for 5 s; at 62 s one was cut off one way for 8 s; at
74 and 76 s two nodes of one zone were destroyed, and at 100 s removed with `node remove`. The outages add up to 31 s, so
the goal was 1.5 x 91.8 + 31 = 169 s, and both runs met it.

The first had no clients, by a mistake in the set-up: `lab chaos --external` uploaded its backups to one store machine,
and the coordinator looked on another. Its `--store` must name one endpoint. In the second it passed, with 6,190 reads and
6,299 writes amid faults. Its clients use tables of their own, not the 64,000.

### What appeared only here

**The tail is a quarter to a third of a run.** The last tenth of the bytes took 21 to 38 s without faults. With 24
replicas a node, one replica is 3 s of a core, and P5 lets a fast node take only six more. A longer restore would spread
that cost, but none was run.

**Healthy nodes pass for slow.** Status showed nodes "at 0% of its peers" all through, and 14 to 62 nodes were named as
behind in runs with no fault. One such node's CPU record showed it reading back, and then idle while others did its work.
The likely cause is that many download goroutines crowd out the one that reads back, until four shards have piled up and
downloads stop. Two cures failed:

| Change | Result | Verdict |
|---|---|---|
| A: on one core, let only two shards pile up | 66.3 MB/s, but more moves (398 against 273), and the gain came in the first 25 s, on machines that were no longer new | No gain shown; dropped |
| B: judge a node over at least two shards' time | 70 moves against 271 with many files, but 111 s against 92; 58.1 against 66.3 MB/s with large ones | Slower; dropped |

So some of the moves pay, as the machines really differ. What worked later is in
[Nodes that only looked slow](../restore/false-slow-nodes.md) and [Loading on one core](one-core.md).

**After faults, a few nodes finish alone.** In both runs the last 30 s or so went to two to four nodes, and to copying
replicas. Repair gives a dead node's replicas to the nodes with the fewest, which are those that have just lost work for
being slow or away; that is the likely cause. Repair now [avoids slow nodes](../cluster/balancer.md).

**`verify` waited for its slowest shard.** It took shards in key order through a fixed window, and nodes were often idle:
308 s for the large files, beside `lab check`. It now takes answers in any order: 84 s, and 68 s for the many files. Those
two had no `lab check` beside them, so the figures do not show the change alone.

**A job's traffic counts start again when every process loses power.** The two runs with faults report about 510 GB
for 654 GB of replicas. Progress and results are not affected. The counts are now kept as of the last seal.

## The second round: 63 and 129 nodes

Requests for 19, 10 and 4 machines were refused over half an hour, and one for 2 was met. Three additions were then refused,
and three were met in part (164 of the 203 machines asked for). **So again there was no run on 150 nodes or on 1,000**; the largest cluster
was 164 machines.

The set-up was as before, with coordinators of two to four cores, and 16 stores for 63 nodes and 29 for 129. The code was the
main branch unchanged: cd5f6aa on 10 and 63 nodes, c7adcff on 129. Each size had backups from new seeds, with 5.8 GB a node in
large files, or 4.8 GB a node in 64,000 tables and 1.1 million files. These are all the runs of that code.

| Backup | Nodes | Seconds | MB/s a node | Last tenth | Moved | Named as behind | Checked against the seed |
|---|---|---|---|---|---|---|---|
| Large, 19 GB | 10 | 78.1 | 74.9 | 20 | | | All keys, and `verify` |
| Large, 123 GB | 63 | 67.8 | 86.1 | 52 | 116 | 6 | All 1.2 billion keys |
| Large, 251 GB | 129 | 76.0 | **76.9** | 37 | 280 | 11 | 95% of 2.4 billion keys |
| Many, 102 GB | 63 | 88.6 | 54.7 | 45 | 141 | 1 | None |
| Many, 208 GB | 129 | 79.2 | 61.2 | 49 | 253 | 13 | 2.5% |
| Many, faults and clients | 63 | 147.1 | | | 380 | The 7 that were struck | All 967 million keys, and `verify` |
| Many, faults and clients | 129 | 125.1 | | | 267 | The 7 that were struck | 2.5% |

The 95% is a slip of ours: the cluster was stopped while 7 of the 129 parts were still reading. None had found a wrong key.

`lab fetch` on the 129 gave 95 MB/s at the median, 55 on the slowest machine and 165 on the fastest. The restore thus reached
81% of the median, and beat the slowest by moving its work. The floor was 94 in the first round, so the machines were alike.

None of the runs on 63 or 129 nodes left a small shard, or a replica or leader skew over 1.25. Byte skews were up to 1.28. On 129 nodes without faults,
resident memory reached 208 MB on a node with large files, 325 MB with many, and 157 MB on a coordinator, and `job show` took
at most 0.09 s. The median node was 5% idle, with 23% user, 52% kernel and 19% taken by the host.

The faults followed the first round's schedule, with its 31 s of outages. On 63 nodes the goal was 1.5 x 88.6 + 31 = 164 s, and
`lab chaos --external` passed, with 11,018 reads and 9,168 writes amid faults. On 129 it was 150 s, and that passed too, with 13,457 reads and
8,959 writes.

### What still costs time

**The stores were close to being a limit on 129 nodes.** The median one was 31% idle with large files and 16% with many, and
nodes took 12% and 16% of their bytes from peers, against 6% and 10% on 63. That may be why the rate with large files fell
to 89% of that on 63. More stores could not be had, so it was not tested.

**P5's tight bound does not hold on unequal machines.** A few nodes are still named as behind with no fault, where there were
14 to 62. Some of that is real: the slowest machine downloads at a third of the fastest one's rate. Fast nodes end at P5's
1.25 times the mean, and then stand idle.

**The slowest zone sets the time.** With three zones, each holds a whole copy. On ten nodes, one zone's three machines loaded
alone for the last 20 s of a 79 s run. With 21 or 43 machines a zone, that did not show.

**After faults the tail is still long.** On 63 nodes the last tenth took 48 s: six nodes were loading at 120 s, two at 130 s,
and settling took 8 s more. On 129 it took 39 s. Not fixed.

**A node that is away for 5 to 10 s loses nearly everything.** On 129 nodes, the five that were briefly cut off or without
power ended the job with 1 to 11 replicas, against a mean of 33. They were named, as P5 allows, and had 16 or more about
80 s later. But they had been back for 55 s or more, with little to do. Not fixed.

**Beside clients, the status said that nodes were waiting for the store** for most of both runs with faults, where the runs
without said that the nodes were the limit. The cause was not looked for.

**Reading every key takes three times as long as the restore:** 230 to 270 s, with the checker sharing each node's core.

### A mistake in the set-up

A script wiped and restarted all three coordinators at nearly the same moment, with the old cluster still running on the
others. They then refused to found a new catalog, and pointed to `recover`. That is the guard against lost disks doing its
work; it cost three experiments.

## The third round: 150 and 900 nodes

Every request was met: 2 machines, then 9, 165, 550 and 274. Two were destroyed on purpose, so the large run had 998: 900
nodes, 94 stores, three coordinators and the operator's. The 150 nodes had 22 stores. Stores had four cores and coordinators
two. The code was c387ed9 throughout, and the backups came from new seeds. These are all the runs, apart from a trial of the
scripts on six nodes. The round cost 596 core-hours, of which about 260 went on waiting for the last 824 machines to start.

| Backup | Nodes | Seconds | MB/s a node | First 90% | Last tenth | Moved | Named as behind | Checked against the seed |
|---|---|---|---|---|---|---|---|---|
| Large, 291 GB | 150 | 75.1 | **77.4** | 90 | 34 | 256 | 5 | 2.5% of keys, and `verify` |
| Many, 244 GB | 150 | 79.1 | 61.8 | 64 | 46 | 263 | 0 | 2.5%, and `verify` at the second try |
| Many, faults and clients | 150 | **143.7** | | | | 443 | The 7 that were struck, and 1 | All 2.3 billion keys, and `verify` |
| Large, 1.74 TB | 900 | 120.0 | **48.4** | 74 | 12 | 1,384 | 69 | 1% of 16.7 billion keys; no `verify` |

| `lab fetch`, MB/s | Slowest | Median | Fastest |
|---|---|---|---|
| 150 nodes | 48 | 83 | 128 |
| 900 nodes | Under 39: 32 nodes were stopped after 150 s | 64 | 141 |

**Both goals for 150 nodes were met.** With faults, on the first round's schedule, the goal was 1.5 x 79.1 + 31 = 150 s, and
`lab chaos --external` passed, with 16,040 reads and 8,750 writes amid faults. **The goal for 1,000 machines was missed:**
900 nodes reached 63% of the rate of 150, not 85%.

No run left a small shard, or a replica or leader skew over 1.25. Byte skews were up to 1.27. The median store was 45 to 57% idle.
A node's peak resident memory was 107 MB with large files (142 MB among 900) and 308 MB with many, and a coordinator's
363 MB. On 900 nodes, the records of the leading coordinator and of 22 stores were not collected; `job show` took at most 0.84 s.

### Why 900 nodes were slower

**The machines gave less.** The bare download fell to 77% of that on 150, and the restore's first 90% to 81%. The median
download by store machine ran from under 39 to 106 MB/s, so some stores, or the paths to them, were a limit. Nodes took 25%
of their bytes from peers, against 9%.

**Two tables took the last 25 s.** 99% of the bytes were loaded at 81 s, and 898 of the 900 tables were done at 95 s. Three nodes
then stood idle with work outstanding, apparently waiting to copy. From 98 s one replica at a time was moved, four times. Each move began its
download again, and three of the new nodes loaded at under 20 MB/s. Why was not found. Had the job ended at 95 s, it would
have reached 79%, which is still a miss.

### What else showed

**Most nodes named as slow are not.** The five on 150 nodes had downloaded at 82 to 128 MB/s in `lab fetch`, and the slowest machines
went unnamed. Three of the five had chosen to share downloads, and fell from over 100 MB/s to under 25 while their peers were
"much slower than the store". The other two are unexplained. On 900, the 69 named had a median of 71 MB/s in `lab fetch`, above the cluster's.

**After faults, the last bytes were in at 100 s and success came 44 s later.** One node that no fault had struck had its core
full from 92 to 137 s, probably with clients' requests. Four to eleven shards stayed unfinished, and the status gave no reason, until that
node counted as away at 120 s and its replicas were loaded elsewhere. Settling, which included copies for the two destroyed nodes, took 18 s.

**Briefly absent nodes now get work back.** Against a mean of 32 replicas, the node without power for 5 s ended with 26, the
three cut off for 10 s with 11, 16 and 18, and the one cut off one way for 8 s with 7; they had 1 to 11 before. The two that we traced
still lost every replica, about when the network healed, and then loaded new ones.

**The status no longer blames the store beside clients**, apart from one sample just after the power cut. The likely cause was that a node
counted as waiting if it waited in any job, even one whose files it had all fetched. But with large files the status did say that the store had
"stopped sending data" to one node or another: early on 150 nodes, and in 19 of 110 samples on 900. Two stalled requests among moving ones
[were enough for that](../restore/download-pacing.md#two-stalls-taken-for-a-silent-store). It is fixed, but has not been run on these machines.

**`verify` failed once on good data.** Straight after the fault-free run of many files it could not verify 177 tables, and a
second run passed all 64,000. We did not keep its rows. Its totals lacked about two shards' keys, and busy nodes were briefly losing
touch, so those shards probably ran out of patience. It now gives a shard several tries, which has not been run on these machines.

## A projection

36 TB on 150 such nodes is 720 GB a node: 2.6 hours at 77.4 MB/s, with a store that gives 11.6 GB/s. Its 1.1 million files
average 33 MB, so that is the run to go by. At the rates with files of 220 and 92 kB it would be 3.2 and 3.7 hours. All assume
that a rate measured over 75 to 90 s and 6 GB holds for 120 times as much.

## The fourth round: unequal links and capped disks

One run of each, on commit 821c24b. Nodes had one core, in three zones; stores had four cores (6 for 30 nodes, 24 for 150) and answered in 30 ms
(p99 200 ms). The host took 10% to 25% of each node's core, and the tunnel takes more. Shards were 256 MiB, and the files Zstandard. Clients were twelve closed loops
of a 200-byte put and a get, on 30 tables that were already live; every get returned the last acknowledged value.

| Run | Result | The first release | Goal |
|---|---|---|---|
| 30 nodes, six capped at 42 MB/s; 151 GB in 75 tables | 227 s; **1.26** times the mean bare download, or 1.10 times the floor that allows for the balance bound. Nobody named; 407 replicas moved | 1.40 | 1.08 |
| 150 nodes, 55 MiB/s disks; 458 GB, 64,000 tables, 1.1 million files; clients | 216 s, **1.36** floors. Puts: median 282 ms, **p99 1.4 s**, no errors; idle 13 and 82 ms. Nobody named | 1.29; p99 up to 9 s, 7 errors | 1.12; 100 ms |
| 150 nodes, no caps; 246 GB, the same counts; the faults below, and clients | **124.5 s**. 12 of 2,790 rounds of the clients had an error, and none a wrong value. Only the two dead nodes were named | 144 s | 121 s |

The faults were the first round's, three seconds later: one coordinator's power (whether it led was not checked), everybody's power, a partition, one node's power, a one-way cut, and two nodes of a zone
killed for good. Nobody removed them. No fault-free run was made on these machines, so the goal uses the earlier 79 s. Afterwards 23 million keys (1%) were compared with the seed, and
100 tables verified on every replica. The other two runs were checked only by the job's own read-back.

**The 30 machines** ran a bare download at 41 to 135 MB/s, mean 84, which gives 181 s. With no node above 1.25 times the mean it is 206 s. One zone happened to hold six of the
slowest machines, and since work stays in its zone, that zone alone needs about 245 s at its bare rates, so those were a little pessimistic. Tables came in order: 27 of 75 at 51% of the bytes, and 50 at 83%. The
time left was within 15% from a fifth of the way on until the last 25 s. The job named the disks as the limit, though the cores were full; a write that waits for the processor looks like a slow disk.

**The capped disks** took 45 MB/s a node, as under the first release, where the cap is 57.7. Planning cost 5 s and the tail 12.

- Without clients, small files still loaded at only 38 to 55 MB/s a node. The node used 21% to 34% of its core, and the machine spent 11% to 41% waiting for the disk's throttle. The likely cause is that a
  throttle gives no credit for time left unused, and one busy core leaves gaps that 50 ms of queued writes cannot cover. That was not proved.
- `GOMAXPROCS=4` gave 49 MB/s on small files, and puts were no faster.
- Wrong guess: that followers do not count as having clients. They do.
- The slow puts come from the governor. On these machines its three measurements of the capacity disagree, so it distrusts them and grows by 40% a second, back into the queue. Trusting any
  three within a factor of three (`agreement` of 0.3, with 246 GB) brought the median put to 30 ms and p99 to 783 ms. But low measurements then stuck, the rate fell from 41 to 31 MB/s, and the job took
  **2.1** floors. It was not adopted. The governor needs a measure of capacity that a busy processor cannot lower, such as the highest rate that the disk has lately sustained.

Counts stay within 1.25, but bytes do not: their skew was 1.32 after the faults.
