# Many archived or denied files held up other tables

**Found by** a review of the restore's promises.

**How it showed.** With a tenth of the files archived, none of 40 tables was done after 20 s, though 31 have no such file and 23.3 of 25.3 MB had arrived. The job was paused and named a file.

**Cause.** Small tables share a shard, which is finished as a whole. And a node works on at most 64 shards at once, so stuck ones kept all later ones waiting.

**Fix.** Nodes name the shards in which the store refuses a file. The leader asks the store for those shards' files, and defers each table that has a refused one,
with its group. A deferred table leaves its shard as a damaged one does, but stays `restoring` and keeps the job from ending. The leader goes on asking,
and brings it back as `job resume` would once all its files are served. Nothing is deferred while the store refuses every file of a random sample, so a
backup that is archived as a whole keeps its plan.

**Two mistakes on the way.** A small table comes back under a new id, and `table wait` took that for a cancelled job; the record now keeps the first id for waiters.
And a deferred table was told the opening time of the shard that had left it out; it now has none.

**Rejected.** Letting nodes prove a refusal as they prove damage takes about twenty requests a file, and a node cannot see whether any other file is served.

**Cost.** While files are refused, the leader reads one byte of each file of the shards concerned, and then one for each deferred table on each turn, a second
to a minute apart. Small tables come back in new shards, without their `--first` rank. A deferred piece of a large table is downloaded again. The leader needs the
nodes' right to read data files; if it is refused one that they are not, `job resume` loads the table. The catalog has new fields. Sound restores send nothing more.

**Tests.** `TestManyArchivedFilesHoldUpNoOtherTable` in `test/e2e`, and `TestDeferredTablesComeBackWhole` in `simulation`.

**Since.** The random sample [missed a few thawed tables](thawed-table-waits.md), and one table's files [were asked for in turn](deferred-table-probed-slowly.md).
