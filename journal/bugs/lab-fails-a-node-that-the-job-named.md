# `lab bench` failed a restore that had kept its promise of balance

- **Found by** runs of [`lab bench thousand`](../scale/a-thousand-nodes.md).
- **How it showed.** The lab failed P5's minimum for a node with 0 or 1 replicas, which the job's summary had named as slow or absent.
- **Reproduced** with `even --scale 0.6`, by pausing one of its 18 nodes from outside for 15 s, as a starved machine may. The job moved its work and named it, and the lab failed because it led no shard.
- **Cause.** The lab was wrong. P5 exempts a named node from the minimum until it is refilled, but the lab exempted only those that it had slowed itself.
- **Fix.** At the job's end the lab exempts named nodes too. If one was under its share, the lab waits after the read-back, for ten minutes at most, and fails unless it has been refilled. The same run then passed.
- **Not chosen.** Having the job wait for the refill would tie its end to the slowest node.
- **Cost.** A job that wrongly names a sound node no longer fails the benchmark. The `many-shards` rows, which end with a node dead, check no refill. The result lists such nodes, and the simulation checks that none is named without cause.
- **Test.** `TestANodeThatTheJobNamesMayBeEmptyUntilItIsRefilled`. `thousand` was not run again, and what slowed its nodes was not traced.
