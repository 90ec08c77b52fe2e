# A replica that went on with the log alone kept only half of its old copy

- **Found by** an independent tester's reading, and shown in the node's tests. It was not run on real processes.
- **How it showed.** A disk filled between a merge's freeze and its end, and another member stopped. The full replica went on with the log alone, and its node deleted the frozen right shard. Had the other two disks then been lost, `recover --shard` would have had no copy of those keys.
- **Cause.** A node keeps the keys of a missed merge for a replica that has data. One that had set its data aside looked like a new, empty member.
- **Fix.** It counts as having data, in `node/leftovers.go`.
- **Cost.** The full disk keeps that small shard until it takes a fresh copy.
- **Test.** `TestAReplicaThatGoesOnWithTheLogAloneKeepsTheNeighbourThatItHadYetToAbsorb`.
