# Rewritten small tables outgrew their plan, and rewrites of huge values a node's memory

- **Found by** an independent test, with no fault.
- **How it showed.** A backup of 80 MB was accepted for disks of 105 MB, took one to 95%, and paused for good. Another of 77 MB, with values of 16 MiB that compress well, took nodes to 1.2 GB.
- **Cause.** Tiny files were rewritten with a flush's weak compression, and the copy could grow until the disk was at 95%, while the plan counts the backup's bytes. Up to 64 shards were rewritten at once, each holding its largest block several times.
- **Fix.** Every rewrite obeys the rule that conversions had: it may take no more than its files do, within the limit of its pack. It tries the weak compression, then the backup's, and at last attaches the files as they are.
  Half of the cores may rewrite at once, and a process has only as many cores as it has memory for. The turn ends before the ingest, so ingests still share their syncs.
- **Why not only the backup's compression.** The smallest files have Snappy, and nearly always fit with it. Zstandard would cost them CPU, and shrink their shards past the planner's estimate, so that the job would wait for merges.
- **Cost.** A shard that does not fit at first is written twice, in part. The backup with huge values now peaks at 340 MiB, and takes 31 s for 18 on two cores. Near the limit of a disk, tiny files stay as they are.
  On a busy machine, `many-tables/10000` took 3.3, 3.0 and 3.6 s against 3.7, 3.5 and 3.3, and `many-shards --scale 0.04` 9.3, 5.5 and 5.3 s against 8.0, 6.1 and 5.8.
- **The same mistake** was in a recovery point's changes, which always got the fastest compression. They now get the backup's if they would take more than their lists and a hundredth of the shard. They have no third form to fall back on, so that copy may still be larger: ten times, with values that repeat farther apart than a block. [The plan now measures that](changes-outgrow-the-plan.md).
- **Test.** `TestSmallTablesTakeNoMoreRoomThanTheirPlanSays` and `TestRewritesOfManyShardsWithHugeValuesShareANodesMemory` in `test/whole`, and `TestChangesGetTheCompressionThatKeepsThemWithinTheirPlan` in `engine`.
