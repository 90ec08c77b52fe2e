# A restore on real machines whose cores are full

The sixth release took 2.31 floors on 150 busy one-core machines, where four hours for 36 TB allow 1.15. This entry has the runs on real machines, and links the changes.

## Questions, written before each run

1. **18 one-core machines.** Where does a node's core go, in the node, the kernel and the tunnel, and how fast is a bare download on the same machines? One machine has no tunnel, no capped disk and no unequal processors, so its profile may rank the costs wrongly.
2. **45 machines, the smallest size that showed the fault.** With the leader deciding on sharing, and writes past the page cache, what is left of the gap, and which moves are wasted, with and without the faults? Does `SCHED_BATCH` help a node on one core?
3. **45 machines, in turn with the release.** The machines of the second run were a quarter idle, where those that showed the fault had none to spare. With another program taking 10 to 50% of each core, does the release fail as it did, and does this version hold? What then limits it?
4. **150 machines,** with the same load on their cores. Does that hold at the size of the target, where the release did worse than on 45, and through the faults?

## Method

As in [the lab's README](../../internal/lab/README.md#a-restore-beside-clients), with earlier forms of its scripts: virtual machines of one AMD EPYC core in three zones, disks capped at 55 MiB/s and 3,000 IOPS, stores that answer in 30 ms (p99 200),
and 13 gets and puts a second for each node. Each node gets 9.3 GB, so **the floor is 162 s.** Each cluster had a new seed. Traffic goes through tunnels that use the nodes' cores, and processors' speeds differ by up to a factor of two.

These machines were faster than those that showed the fault. So in runs marked *full*, a real-time process spins for 10 to 50% of every 10 ms, with each zone getting the whole range. We chose that mean of 30% from the two sets' CPU for each GB, before any such run.
It brings the fault back closely: the release then took 2.2 floors and moved 63%, against 2.31 and 70%.

## Where the time goes, on 150 machines

468 GB in 64,000 tables and 1.1 million files. Each column is one run, in this order, at 6711ee04's code; the last two also had the first half of [a fix to repair](../bugs/repair-waited-for-a-slow-store.md).

| | Full | As they were | Full, with faults |
|---|---|---|---|
| **The job** | **194 s, or 1.20 floors** | **176 s, or 1.09** | **217 s, or 1.34** |
| Planning | 2.7 s | 2.1 s | 2.2 s |
| Tables open: half, 90%, last | 19, 29, 145 s | 13, 21, 120 s | 17, 27, 155 s |
| Machines' last bulk write: half, 90%, last | 187, 188, 194 s | 172, 175, 177 s | 192, 216, 218 s |
| Until that 90%, of a core: the node; the tunnel; the kernel and the added load; taken by the host; waiting for the disk; idle | 23; 10; 43; 12; 5; 8% | 28; 11; 17; 9; 10; 26% | 18; 9; 45; 11; 4; 13% |
| A node's writes, MB/s: slowest tenth, median, fastest tenth | 39, 53, 56 | 51, 56, 57 | |
| A node's CPU-s for each GB, clients included | 4.7 | 5.1 | 4.7 |
| Bytes from peers; replicas moved; bytes loaded twice | 0; 14.2%; 0.08% | 0; 4.1%; 0.05% | 0.1%; 17.8%; 0.6% |
| Nodes named as making no progress | None | None | None |
| A request's median and p99 in a typical 5 s | 86, 374 ms | 22, 134 ms | 85, 379 ms |
| Failed requests; wrong answers | 0; 0 | 0; 0 | 156 of 313,000; 0 |

**With full cores the goal of 1.15 is missed by 8 s, and that of a 5 s tail by 1 s.** The 32 s over the floor were:

| | Seconds |
|---|---|
| Planning, and the first bytes | 4 |
| Nodes below their disks' cap until 180 s. Most had full cores: the slowest had under a quarter of a core, and wrote 17 to 35 MB/s in the first pass | 17 |
| Six nodes that shared one slow store machine, and wrote 27 to 35 MB/s with time to spare | 3 |
| The uneven end, mostly the last replica of a few slow nodes | 8 |

A fast node cannot make up for a slow one, since its disk is at the cap. So what stands in the way is the CPU that a slow node needs: 3.4 CPU-s for each GB in the second pass, 5.3 in the first, and 3 more in the tunnel and the kernel.
Slow nodes also [still check a third to a half](../restore/who-checks.md) of their first pass. A bare download was not timed on these machines.

**The faults.** The leading coordinator lost power at 42 s, for 12 s; two nodes of one zone at 59 s, for good; and all of another zone at 87 s, for 20 s. The data was too large for the volume on which a power cut drops unsynced writes, so these were silent crashes, which lost nothing.
The rate did not fall when the two nodes died, and no replica moved for balance. The zone that had been off ended last, as it must: every shard needs a copy there. One request failed as the two nodes died, and 155 while the zone was off or returning; a shard that had a replica on a dead node then had one of three.

After that run, `verify` passed on every replica of all 64,450 tables, and 4.5 million sampled keys equalled the seed. No answer was wrong in 1.47 million requests, and each of the clients' 186,529 keys then had its last acknowledged value, or a later one of unknown outcome.
That `verify` took 521 s, where the disks allow about 165: most nodes had read everything by 380 s, and it waited for the slowest. The other runs had only the job's own read-back and the clients' checks.

## In turn with the release, on 45 machines

140 GB, and the same machines throughout. No request failed, and no answer was wrong.

| Cores | Build | Floors | Tables open | Machines: half, 90%, last | From peers | Moved | Loaded twice | Named | CPU-s/GB | Median, p99 |
|---|---|---|---|---|---|---|---|---|---|---|
| Full | e2e13347 | 1.10 | 122 s | 174, 176, 180 s | 0 | 5.8% | 0.4% | 0 | 4.4 | 64, 340 ms |
| Full | The release | 2.24 | 299 s | 315, 340, 362 s | 23% | 63% | 4.1% | 19 | 10.2 | 100, 336 ms |
| Full | f9768f9a | 1.10 | 128 s | 173, 178, 179 s | 0 | 6.6% | 0.1% | 0 | 4.6 | 69, 326 ms |
| Full | The release | 2.20 | 249 s | 310, 338, 355 s | 24% | 63% | 3.8% | 24 | 10.1 | 95, 355 ms |
| Full | 0d85bd17 | 1.08 | 118 s | 170, 174, 176 s | 0 | 3.3% | 0.1% | 0 | 4.5 | 58, 314 ms |
| Full | 0d85bd17 | 1.06 | 117 s | 169, 172, 173 s | 0 | 3.6% | 0.0% | 0 | 4.5 | 61, 299 ms |

With the stores capped at 812 MB/s in all, which makes the floor 173 s, and no added load, e2e13347 took 204 s and read 1.01 copies from the store. The release took 261 s, read 1.38 copies and moved 58%.

## What each step gained

The changes landed side by side, so real machines timed them only in groups. Each entry has its own changes' figures, from one machine.

| Build, on machines with no added load | Floors | CPU-s/GB |
|---|---|---|
| Before, on 18 machines, with `--source store`, which hides the false verdicts | 1.10 | 6.9 |
| [The leader decides on sharing](../restore/who-decides-to-share.md), [writes pass the page cache](../restore/past-the-cache.md), and [requests cost less](small-requests.md); on 45 | 1.06 | 5.4 |
| The same, with the faults and [the wait for a zone](../restore/placing-once.md) | 1.26 | 6.2 |

[Who checks a shard](../restore/who-checks.md) and [faster planning](before-the-first-byte.md) came later, and are in the tables above.

**The first profile was the surprise.** We expected small requests, hashing and copies. Instead 31% of a node's CPU went to new pages of the page cache: a virtual machine gives free memory back to its host after 2 s, and must fault it in again.
No profile on one machine had shown that. The read-back took 12%, SHA-256 5%, and reading sockets 5%. Writing 800 MB at the disk's cap then cost six idle machines these CPU-s for each GB:

| Buffered, pages kept | Pages dropped every 2 MB | Dropped after each 200 MB | Direct, 426 kB | Direct, 1 MiB |
|---|---|---|---|---|
| 0.70 to 1.16 | 0.21 to 0.44 | 0.16 to 0.49 | 0.12 to 0.21 | 0.07 to 0.25 |

**Wrong guesses.** That touching 4.5 GB before a run warms a machine's memory: it goes back to the host. That `SCHED_BATCH` would help: half of 45 nodes had it, and used 5.5 CPU-s for each GB against 5.6.

**Left as it is.** In one run, one node of 45 yielded to clients for a minute at 24 MB/s, with a quarter of its core idle; [stricter rules made clients wait longer](../restore/past-the-cache.md). And for one report while a zone returned, a job said that 35 minutes were left, where 96 s were.
