# `TestADeadNodesFinishedReplicasAreLoadedFromTheBackup` failed now and then

- **Found by** repeating the simulated tests: once in 27 runs, 4 of 9 lost replicas came from the backup.
- **Cause.** The test was wrong. It set the pace with a saturated store, of which a node's share ranged from nothing to four times the mean. Repair [rightly copies from peers](repair-waited-for-a-slow-store.md) to a node that has not lately loaded a shard's worth.
  Its count was loose too. It came from the job's bytes, which lack a dead node's last ones, and include every abandoned download.
- **Fix.** The nodes' links set the pace, and their logs show which replicas they downloaded. The demand is the same: all of the dead node's, but for two written shards and one more. It fails if a shard forgets its content.

| The pace is set by | Runs that fail, by the exact count | A node's speed at the repair; 440 kB/s is needed |
|---|---|---|
| The store, twice as fast after the fault | 3 of 84 | 340 to 2,600 kB/s, as nodes ran out of work |
| The same, with more left to load | 7 of 40 | Under 200 to 2,800 |
| The links, also while the job is held back | 1 of 20: cutting full links to a sixth made the catalog wait | 500 to 700 |
| **The links, and the store only while the job is held back** | 0 of 60 | 800 to 1,000 |
