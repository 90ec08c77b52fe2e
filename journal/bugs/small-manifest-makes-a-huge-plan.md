# A manifest of 1 MB took the leading coordinator to 2.2 GB

- **Found by** an independent test of the limits on stored objects.
- **How it showed.** A dry run of a crafted backup, with 30,000 large files and keys of 60 kB, or 4 million with short ones. The command's retry took it to the next leader.
- **Cause.** Reading the manifest was bounded, but the plan keeps a shard and its first key for each large file, and room is checked only once the plan is whole.
- **Fix.** The planner stops at 2,097,152 splits within tables, or 128 MiB of their keys. The refusal names `--shard-size`, with which any real backup fits.
- **Rejected.** Charging each large file to the manifest's allowance, which could refuse a backup that a release has written.
- **What is left.** A plan just within the limit, twice the design's 1.1 million shards, still takes over 768 MiB. That is its real cost.
- **Cost.** None below the limit.
- **Test.** `TestAPlanStopsGrowingAtItsLimits`.
