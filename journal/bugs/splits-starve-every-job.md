# Clients that kept shards splitting kept every restore from ending

**Found by** an independent test of 300 restores at once.

**How it showed.** With writes to the opened tables, about 90 jobs at a time were "waiting to hear how shard N stands", and none ended.

**Cause.** No job could end while any shard of the cluster had yet to report. Each split makes such a shard for a moment, and each job that did not end kept its writers going.

**First fix, too narrow.** A job that had been loaded for 15 s ended beside such shards if the bounds held whatever they reported. A rerun still had 127 jobs with that reason, and 72 with "merging small shards". Its standing backup had no point at all.

**The other causes.**

- All loaded jobs shared one verdict, so each waited for every other job's splits and merges. While jobs kept arriving, that never ended.
- Nothing was evened out while any merge was to come. So a node stayed at or past its bound on leaders, and the first fix never applied.
- A backup's cut needs a moment in which no shard splits or merges. The balancer held those back for it, except the ones that a restore waited for.

**Fix.** A job waits without limit only for its own shards. After 15 s it ends beside other splits, merges and missing reports if the bounds hold at worst: if every shard of unknown size were small, and any one node led all of its unreported shards. From then on the balancer also evens the cluster out beside merges. All splits and merges wait for a cut.

**Result.** With 300 clients that restore, write, replace and drop, beside drains, faults and a point every second, all 721 jobs ended, and 51 cuts were taken in 95 s. Large writes were limited to 10 MB/s in all, to fit the disk.

**Cost.** Such a job's summary may count a few shards at their recorded sizes, and without their leaders. A backup that cannot take its cut delays a restore's splits and merges by 20 s in every 40.

**Tests.** `TestAJobEndsBesideAShardThatIsUnheardOfIfTheBoundsHoldAnyway`, `TestAJobEndsWhileOthersKeepShardsMerging`, `TestAJobEndsWhileAnotherWaitsForASplit`, `TestRestoresLeaveABackupAMomentForItsCut`.
`TestNoJobEndsWhileADropHasVoidedAShardsSize` had demanded a wait of 30 s for one shard, which compactness allows to be small. It now demands 14 s for one, and a minute for two.
