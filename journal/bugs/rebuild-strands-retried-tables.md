# A catalog rebuild stranded a table that had failed twice

**Found by** an independent test of recovery. No release had it.

**How it showed.** After `recover --catalog`, the table could not be resumed, cancelled, dropped or restored again.

**Cause.** A retry gives a table an id beyond its job's span, and a second failure deletes its shard. The rebuild renumbered only jobs' spans and unpublished shards,
and moved the job's first id past the table, where no listing of the job's tables looks.

**Fix.** When a job's first id moves, every table of the job is renumbered.

**Test.** `TestATableThatFailedTwiceIsResumedAfterARebuild`.

**Cost.** None.
