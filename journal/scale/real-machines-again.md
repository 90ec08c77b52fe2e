# The new pacer, early opening and the new leader on real machines

## Questions, written before each run

1. **Twelve one-core machines with 55 MiB/s disks.** The pacer was tuned on one machine, beside a program that stands in for a virtual machine's host and tunnel. That set-up never
   reproduced the real machines' slowness without clients, and cannot say whether spare threads help on a machine that truly has one core. Does the restore reach 1.12 floors there,
   with every table serving at 0.80, and puts' p99 under 250 ms? If not, what do the nodes wait for? Twelve nodes are the fewest with four in each zone.
2. **150 such machines, with the runbook's counts.** Twelve met the goals. But the job ends with its slowest node, and the slowest of 150 shared hosts is slower than that of twelve.
   Planning 1.1 million files, and moving work among 50 nodes in a zone, also grow with the count. Do the goals hold at the runbook's 150, where the last run took 1.36?
3. **The whole 36 TB on thin disks, with the earlier run's faults.** One machine cannot hash 108 TB in an afternoon. Does the job end within 1.10 of the nodes' steady rate, and is the leader's stall gone?

## Twelve machines

Nodes had one core and disks capped at 55 MiB/s, in three zones. Two stores of four cores answered in 30 ms (p99 200 ms). Traffic goes through tunnels that use the node's core, and the host took 2% to 18% of it.
The backups were 37 GB, a 150-node run's share: *many* has 5,120 tables in 88,000 files, and *large* 24 tables in 1,100. The floor is 160 s. Twelve closed loops put 200 bytes and read them back, on 30 live tables;
idle, a put took 7 ms, with a p99 of 36 to 48. No request failed, and no get was wrong. The restored data was checked only by the job's read-back. These are all the runs.

| Code | Backup | Job ends | All serve | Puts: median, p99 |
|---|---|---|---|---|
| 2fc91fa | many | 1.18 | 0.76 | 17, 155 ms |
| The same, with a trace | many | 1.25 | 0.75 | 15, 185 ms |
| And the two changes below | many | 1.12 | 0.73 | 17, 178 ms |
| The same | large | 1.08 | 0.72 | 12, 154 ms |
| The third release, **without clients**, since ours could not talk to it | many | 1.09 | | |

A sixth run, with one ready copy, never began: the script restarted a node before its port was free.

The pacer held: ten of twelve nodes wrote 52 to 54 MiB/s from the first five seconds to the end. But in both early runs, some nodes fell to 7 MiB/s for a minute with an idle core and an idle disk.

**Wrong guess:** the link's governor had taken a busy processor for a full link. It did do that on two nodes, but found 47 MB/s, and other nodes fell with no limit on their link at all.

The trace showed one request in flight. A snapshot was arriving, and two rules met:

| Rule | Harm | Now |
|---|---|---|
| A second pass keeps one request in flight beside a snapshot | One request for a 400 kB file, to a store 50 ms away, is 8 MB/s. The rule had only been timed with large files | It keeps one stream's share of the window, which is several small requests |
| Reads and writes wait for the same meter | Writes book 50 ms ahead, and the snapshot's sender asks for one small piece at a time. In a simulation it got 3% of the disk. So any repair from a node that was loading beside clients crawled | Reads go ahead of writes, for up to half of the rate |

The two were not timed apart. No row of the lab had a snapshot, small files and clients at once.

What is left of the 1.12 is the 4% that the pacer leaves to clients, three nodes whose cores were full, and a tail in which five sealed replicas moved by snapshot, in 7 to 15 s each.
At 55 MB/s the process took 42% of the core, clients' requests included, and the kernel and tunnel another 28%.

## 150 machines

The same set-up at 8a11d49, with 24 stores and coordinators of four cores. One replica of each shard now computed SHA-256. The backup had 64,000 tables, 1.1 million files and 462 GB, so the floor was again 160 s. This is one run.

| | 821c24b | Now | Goal |
|---|---|---|---|
| Job ends | 1.36 | **1.15** (184 s) | 1.12 |
| All serve | The same | 0.76 | 0.80 |
| Puts: median, p99 | 282 ms, 1.4 s | 15, 184 ms; idle 10, 32; slowest 919 | p99 250 ms |
| Failed requests | None | None of 100,000 | None |

The median node wrote 52.9 MiB/s with 33% of its core, and 95% of them at least 49.7. The slowest wrote 42.5, while its host took 35% of the core. No node passed 211 MB, and the leading coordinator used half a core.

The 24 s over the floor are 3.4 s of planning, about 7 that the pacer leaves to clients, and 11 in which the last hundred replicas loaded and the job settled. The first and last would not grow with a longer job. Two faults showed:

- 1,452 replicas moved, or 21%, although the nodes were nearly equal.
- Three nodes whose cores had been full began to share downloads beside a sound store, and never stopped. They ended at 20 MB/s with an idle core, and the job said that they made no progress.

The second has [since been changed](../restore/weak-machines.md). That change has not run on such machines.

## The whole 36 TB

This is one run at efab675, with default settings: 64,000 tables, 1.1 million files and 147,920 shards. The 150 nodes had two cores, a [thin disk](../testing/thin-disks.md) and a store of their own on loopback, so **its time says nothing about real links or disks**.
Every table had its own values. The manifest's digests would have taken one machine 12 core-hours, so `lab gen` gained `--part` and `--join`; the 150 made them in four minutes. The run took about 190 core-hours.

The leading coordinator was killed at 27% and started 30 s later. Two nodes of one zone were killed for good at 41%; the earlier run did that at 34%, and our script missed the moment.

| | The third release | Now |
|---|---|---|
| The job ends | 29m55s | 23m19s |
| All serve | The same | 16m37s |
| Over the time at the nodes' steady rate (goal 1.10) | 1.24 | **1.18**, from 27.5 GB/s of backup in the first pass and 38 in the second. It is 1.07 by the first rate alone |
| Replicas moved | 22% | **31%** |
| Puts during the job: median, p99 | 60 to 95, 200 to 320 ms | 16, 59 ms; idle 10, 35. The slowest of 346,000 took 356 ms, and none failed |
| `status` each second during the job | | Median 93 ms, p99 203. One call took 5.9 s, in the failover |
| A quiet minute afterwards, with clients on all tables | Stalls of 6 s in every 11 | The slowest request took 200 ms, and `status` 176 |
| A zone cut off for 45 s | Requests waited up to 4.9 s; 94 writes failed; each `status` took over 2.3 s | Up to 2.6 s; 56 requests failed, the two that we read with an unknown outcome; two calls of `status` took 2.1 s |
| That zone's return | | **A put took 7.3 s**, and p99 was about 2 s for ten seconds |
| Every process killed and started | All served after 37 s; 194 requests failed | **About 38 s** (goal 15); 23 failed |
| A backup's cut of every shard | 13 s, with waits of up to 1.4 s | Under 7 s, with waits of up to 1.0 s. The copy was held to 50 MB/s, and not finished |
| Memory | Leader 1.2 GB, nodes 2.2 GB | 0.9 and 2.6 GB |

The job read 35.7 billion keys back, and all sums matched. None of 495,000 gets, each after a put, was wrong. At the end, 136 samples with 48 million keys equalled the seed. The other 14 stopped at a key that our clients had written.

What is left:

- **The zone that lost two nodes again finished three minutes after the others.** Other zones now take over part of its first pass, so tables no longer wait for it. But it has to hold a whole copy on 48 nodes.
  That explains 4%, or one minute. The rest was not traced.
- **More replicas moved, not fewer.** These machines are bound by their processors, which differ, so some moves pay. But the 150 machines above, whose equal disks were the limit, moved 21%. Handing a share of the first pass to other zones may count too. Not traced.
- **The cut of every shard works on real machines.** On one machine with 150 nodes [it did not](../restore/a-point-every-minute.md).
- For one report after the failover, the job gave a rate of 446 GB/s and 163 hours left, and then called a healthy node slow.
