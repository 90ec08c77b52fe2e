# A restore succeeded on a cluster that was neither compact nor balanced

**Found by** an independent test on random shapes. With one node down a job succeeded at 1.95 times the mean, and with a zone down with 10 small shards
of 26. The manual also let a restore pass 1.25 when many disks were small.

**Cause.** A job waited only while the balancer had something to order. A shard with a replica on an absent node can be neither moved nor merged, and
only the job's own shards were repaired early. So nothing was ordered, and that was taken for success.

**Fix.** The census now states the breach, with its numbers, and no job succeeds while there is one (`coordinator/balance/bounds.go`).

| What stands in the way | What happens |
|---|---|
| An absent node | Other jobs' replicas on it are replaced as early as the job's own, until the breach has gone |
| A zone that is away, or maintenance | The job pauses and names the nodes, as it does for its own shards |
| Small disks | The restore is refused if the plan shows it (`plan.CheckEven`), and otherwise pauses. `--emergency` goes past the bound, and the summary says so |
| Zones of very unequal size | As a last resort a shard gets all three replicas in one zone, as a plan already could. The bound comes before zones |

The same mistake was in the counts: a move counted as done once it was ordered, and the job waited for it for at most 2 s. The breach counts a replica where it is.

**A wrong first try.** Replacing the absent node's replicas after the balancer's other moves. It doubled shards up to meet a bound that the repair then raised.

**Tests.** `test/simulation/bounds_test.go`, whose check now runs at every success in every simulation, and `TestDisksTooSmallForBalanceAreRefused` in `plan`.

**A bug that this caused.** With few shards a node, [one full disk then paused a job](one-full-disk-pauses-restore.md).
`TestOnlyAnEmergencyEndsUnbalancedBesideAFullDisk` covers a shape that cannot meet the bounds.

**Cost.** Such jobs end later, up to an hour with a zone away; their tables serve meanwhile. A node that is away for more than 3 s just then may lose
some replicas that it would have kept. One new field in a job's outcome.

**Checked on real processes.** 473 restores on random clusters of 3 to 10 or more nodes, from Longshore's files, the simplest documented ones and a mix, with values of up to 3 MB,
drops, drains and added nodes. 218 of them had a node killed for good. Each ended, exported exactly its input, and met both bounds at its success.
