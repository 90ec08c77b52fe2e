# A rebuilt catalog deleted a restored table that nobody had written to

**Found by** an independent test of recovery, and at the same time by one run in four of the test for bug-late-nodes-tables-lost.md.

**How it showed.** A restore succeeded while the surviving coordinator was away. Minutes later every process was killed, and after `recover --catalog` all three copies were deleted.
With data from an earlier release, acknowledged writes went too.

**Cause.** A copy counted only if its node had marked it as published. The mark was left for the log's next sync, which never comes on an idle node. Earlier releases wrote no mark.

**Fix.** The mark now says the opposite, that the shard is unpublished, so a missing one keeps the copy. Taking it away is synced, and a restore succeeds only once each shard's leader has done so.
A client's write takes it away too, in case it comes before the news.

**Cost.** One synced write to the log database for each restored replica, shared between replicas, and one more report.

The moment after the report is in bug-tables-without-a-trace.md.

**Tests.** `TestARestoreThatTheSurvivorMissedOutlastsACrashAtItsEnd`. Data from an earlier release was tried with a script that is not kept.
