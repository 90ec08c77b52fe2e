# A restore waited behind routine measurements

**Found by** CI: `TestTrials/broken_path` failed once, with a job that stayed in "splitting large shards" until its minute was up.

**How it showed.** With the race detector on four cores, two of three runs failed in the same words. The broken path had no part in it.
A build that logged each measurement showed the job waiting for one shard of 2 MB that had never been measured, while its leader's queue took up to 58 s.

**Cause.** A job cannot end while one of its shards is over its split size and unmeasured. The leader put that measurement in the routine queue,
behind one for every shard that clients had written to, and after each of those the node rests four times as long as it took.
The wait so grew with the number of shards in use, and began again with each change of leader. A shard that was told to halve itself waited in the same way.

**Fix.** These measurements have a queue of their own, with no rest. They do not share the one for orders, where a restore of many large files
would hold up every split and merge that had already begun. A shard that is too small for two halves is now read once and not twice.
The job names the shard that it waits for, and a failed fault test prints its timeline, its shards and the ends of its logs.

A second mistake was found by reading. Two measurements of one shard, from different queues, each cleared the count of the same writes, and so of later writes that
neither had seen. The reported size then stayed wrong until the next write. Now the first to end outdates the other.

**Wrong guesses.** A member that lags behind the broken path and so bars the split; a lost order; splitting and merging in turn. The logs showed none of them.

**Tests.** `TestAMeasurementThatARestoreAwaitsDoesNotQueueBehindRoutineOnes`, `TestOnlyOneOfTwoOverlappingMeasurementsCounts` and `TestAJobNamesTheSplitThatItWaitsFor`.

**Cost.** A node that leads shards over their split size may spend one core on measuring them, where it spent a fifth of one for five times as long.

**Left.** With the race detector a trial's cluster and clients fill four cores, and `frozen disk` then has little time to spare: its last restore took 34 to 53 s of its 60.
About 25 s pass before the disk counts as frozen. Most of the rest goes to merges of earlier jobs' shards, which the clients' writes and the compactions after them have made small, and which P4 makes the job wait for.
On four cores it failed all three runs before this fix. Afterwards one of seven failed, on a write that took over 15 s while reads took 1 to 2 s. On under three cores it fails every time.
