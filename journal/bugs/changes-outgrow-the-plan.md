# A recovery point's changes took far more room than the plan counted

- **Found by** an independent test, with no fault. The sixth release has it too.
- **How it showed.** 800 keys got the same value of 40 kB. The point's slices had 125 kB, and took 24 MB on each node. The restore was accepted, took disks to 93%, and stayed paused with shards on two copies.
- **Cause.** A slice or change list is compressed as a whole, and a table block by block. The plan counted the stored bytes, and a node let the table grow until its disk was at 95%.
- **Fix.** The planner reads a sample of the changes, writes each as a table, and adds the difference to the shards' sizes. The shards' edges stay as they were, so a leader of any release can finish the plan.
  It reads nothing if every node has [ample room](growth-goes-unmeasured.md) for a whole copy with the changes uncompressed. A dry run always measures, and `plan` does with `--disk`.
  On a node, whatever exceeds the plan must fit within the job's limit. If it does not, the load waits and says that the shard's changes do not fit.
- **The sample.** Up to 256 change sets are all measured, or as few as 16 if they cost over 32 MiB to read. Beyond that, neighbours in key order share a sample, and a large set has its own. So growth in a small part of very many changes can still be missed, as can that of changes which the store does not serve within 20 s. The job then pauses at its limit.

| Other option | Why not |
|---|---|
| Count the slices' weight | Ordinary changes would count three times or more, and most change lists record no size at all |
| Record the size as a table in the manifest | It cures no existing backup, and is a new format |
| Write the table with blocks as large as a slice | Each read would decompress megabytes, and the first compaction or snapshot would grow it all the same |

- **Cost.** On disks that may be too small, a restore of a point first reads about 32 MiB for each kind of change, and compresses about as much. A job's bytes then include the growth, which nodes do not download, so its progress jumps as each shard ends. The reproduction is now refused until it fits, and ends at 84%.
- **Tests.** `TestThePlanCountsChangesAtTheirSizeAsTables` in `test/whole`, and `TestChangesThatRepeatFarApartOutgrowTheirPlanOnlyWithinTheJobsLimit` in `engine`.
