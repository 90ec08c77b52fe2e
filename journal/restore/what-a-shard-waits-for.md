# Every unfinished shard has a reason, and every simulation ends healed

**Problem.** Several waits never ended, each because it depended on an event or on another package's timer. Each was found by chance. A job that waited for such a shard said "waiting for its replicas", or nothing.

**Decision.** `View.Waits` derives a shard's waits from its record and reports alone. Each has a typed reason, words and, where there is one, the node whose step it is. Only a finished shard has none.
A job's line gives those words, and `shards` gives the ones that are not routine.

Every simulated world of up to 2,000 shards ends by healing its faults and resuming its jobs. All restores must then end, and no shard may wait, unless one is lost and needs `recover`.

| Option | Verdict |
|---|---|
| A sweep that acts on the reasons, in place of the steps that follow changes | Rejected. It would cost all shards again and again, and repeat the balancer's rules |
| Reasons that only describe, checked by healing | Chosen. A lost wake-up shows as a reason that stays |
| A scan for the shard that holds a job up | Rejected for its cost. The view keeps the set of loaded shards that still hide their tables |

**What it found.** No wait that never ends. It did show three untrue or missing words: a job whose last replica never started gave no bottleneck; nor did one under a new leader that awaited a node;
and a replica that had just lost its vote in a move was listed as "copying to" its node.

**Limit.** The nodes are models, so a wait inside a real node shows only as the reason that names that node.

**Tests.** `checkHeals`, `TestAJobNamesTheShardAndNodeThatKeepATableHidden` and `TestAReplicaThatIsBeingRemovedIsNotSaidToGetACopy` in `test/simulation`.
