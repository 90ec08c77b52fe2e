# A model of weak machines

On 150 one-core machines beside clients, f33ba29b took 2.31 times its disks' floor, and no row of the lab showed it. The cores were full, and every byte between nodes cost both ends.
Nodes wrongly decided that the store was their limit, and gave late replicas up to snapshots. A script with cgroups first reproduced that on one machine: 71 s against a limit of 42, with 18% of the bytes from peers.
That model is now `lab bench weak/fleet`, which [the lab's page](../../internal/lab/README.md#processor-quotas) describes, and in small `TestWorkOnWeakMachines`.

## The floor

| Option | Verdict |
|---|---|
| The CPU that the run used, over the quotas | A build that wastes CPU raises its own floor |
| The least that any run has used, as the script had it | It moves with every build and host, and is known only afterwards |
| A bare download: the tunnel, a hash and a write | A true floor, but it leaves out the read-back and the clients, so no goal near 1 could be set |
| **A fixed budget on a reference processor** | Chosen. It is the script's least, frozen: 3.5 CPU-seconds a GB and the tunnel's 2, which gives 42 s. A cheaper build can go below it |

The host's speed is taken out by charging a node its CPU time multiplied by that speed, so the floor is the same everywhere. The yardstick is the best of 1,000 tries of a 1.2 ms task.
It varied by 5% over eight readings under a load average of 75. It has been read on only one kind of processor, and it knows nothing of the kernel's costs.

## Signals in place of cgroups

A cgroup needs root, and its two versions need different code, of which our machines could test only the older. SIGSTOP and SIGCONT need neither. Stopping took 3.6% of a node's CPU in a profile.
Side by side on the same cores, with six nodes and 729f636f, the script's nodes used 105 s of their quotas in 150 s, and the row's 107.

The script took a node's traffic from its `write` calls, which a change to `splice` would have escaped. The row counts bytes in the lab's links.

## What the row has shown

These runs had 12 nodes, on a machine whose load average was 40 to 110 on 32 cores. A node then needs two or three times the CPU for the same work, so **the times say little**.

| Build | Floors | CPU-s a GB | From peers | Moved | Named as stalled | Tail |
|---|---|---|---|---|---|---|
| f33ba29b | 2.67 | 8.5 | 12% | 21% | 1 | 13 s |
| 729f636f, with one node at 5% of its peers | 4.72 | 10.9 | 5% | 27% | | |
| 2b58a194, in which the leader decides on sharing; the seed of the first row | 1.88 | 5.2 | 0 | 17% | 0 | 28 s |

In the last, one node kept about 15 late replicas to load while the others were idle. We have not found why.

**The clients' tables all lie in one shard,** as they did in the script, since a new table gets none of its own. Three nodes thus do all the clients' work, and the seed decides how weak those are.
That is the likely reason for the second row, in which the job waited two minutes for that node. Compare builds on the same seeds.

We tried the real runs' clients, spread over all nodes, and dropped them. A node's 13 requests a second took 0.06 of a core, which is a tenth of a real machine and over a third of a quota.
With 729f636f, that gave 3.05 floors with clients that wait for each answer, and 3.97 with the lab's usual ones, which do not. Such a row measures the cost of a request, and hides the rest.

The row has no disk cap, no cost for each packet, no time taken by a hypervisor, and shards a sixth of the real size. It has never moved 70% of its replicas, as the 150 machines did.

## In the simulation

Work takes no time on the simulated clock, so each node got a processor through which its traffic queues, in both directions. Runs of 729f636f:

| Model | Replicas given up | From peers |
|---|---|---|
| That processor alone | 0 | 2% |
| With a speed that varies by up to 80%, or falls to a quarter for a second or two | 0 | 1 to 3% |
| With reads of the disk on it too | 0 or 1 | 3% |
| With spells of a second in which the store is heard a tenth of the time | 0 to 8 | 3 to 13% |
| **With such spells of two seconds** | 0 to 36 | 2 to 16% |

Our guess that an unsteady processor would be enough was wrong. On real nodes, a long read-back held requests to the store down and let copies pass. That began at 48 MiB of unread shards for each core,
which would take gigabytes of simulated disks. **The spells stand in for it.** So the test shows what a node does about a passing lack of bytes from the store, and not what causes the lack.

A node goes wrong in about half of the runs, so a median of seven passed on the old code with the shorter spells. The test takes the mean:

| Mean of seven runs | 729f636f | With the leader's decision, three times | Allowed above the record |
|---|---|---|---|
| Replicas given up | 5.3 | 0, 0, 0 | 1 |
| Bytes from peers | 4.9% | 1.0, 0.6, 0.7% | 4% |
| Time over the floor | 1.56 | 1.36, 1.32, 1.38 | 0.2 |
| Replicas moved | 17% | 16, 15, 15% | 5% |

The record is the mean of 49 runs, since seven are too few to set a limit by. Bytes from peers have since risen to 2.3%, with one run at 11%. Drawing sevens from those runs,
the first limit of 4.0% failed once in 60 times, and the present 6.3% once in 30,000. So it is the replicas given up that tell the old code apart.

It cannot see the CPU cost of a file or a request, and the old code named a sound node in only one of its runs. It does show the link's governor taking a processor's delay for a queue:
with no client, a file took 1.08 requests, and with one, 3.04.
