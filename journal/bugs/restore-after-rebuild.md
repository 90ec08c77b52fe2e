# After a rebuild of the catalog, a running restore hung, or reported half a table

**Found by** independent tests of the operator's tools and of recovery.

**How it showed.** If the survivor had missed a shard's seal, the job ran at 0 B/s for good. If it had missed only the report, and the shard had since split, the job
succeeded with a table whose keys could not be read.

**Cause.** The job went on with its old shards, which had since become Raft groups with clients' writes. A group kept the loader out of its keys, and a report added up totals from before the split.

**Fix.** Every unreported table gets a new id, and its shards start again, empty, on the same nodes. New shard ids alone were the first idea. But the old keys may by now lie in a
shard that has merged with a reported one, and have tombstones there. Under new ids they are only keys of no table, which are deleted.

**Tests.** `TestARestoreThatTheSurvivorSawHalfOfEnds`, `TestASurvivorThatMissedEveryKindOfChange`.

**Cost.** A rebuild repeats the downloads of every unreported table, even if the survivor had missed nothing.
