# A cancel made a restore read at full speed

**Found by** an independent test of restores.

**How it showed.** A job that was held to 1 MB/s read 157 MB in the second after `job cancel`.

**Cause.** A cancelled job's order had no limit, and nodes did not take its replicas out of their queues.

**Fix.** They do, and stop their workers. The limit stays, and `job limit` can change it while late replicas are left.

**A failed fix.** An independent test then crashed a node, and tables stayed unavailable for 163 s where the limit allowed 10. The limit was shared by all bytes left, also those of absent nodes and of replicas that read nothing after a cancel, so the share of the rescue fell towards zero. Only live nodes count now, and in a paused or cancelled job only the shards that have no other data.

**Cost.** A shard with no copy loads within the limit after a cancel.

**Tests.** `TestACancelStopsLoadingTheShardsThatHaveData`, `TestACancelKeepsTheRateLimit`, `TestNoPartOfARateLimitGoesToWorkThatIsNotDone`.
