# After a rebuild of the catalog, a backup held a dropped table as empty

**Found by** an independent test of backups and stores.

**How it showed.** The survivor had missed a drop. Reads of the table failed, but `tables` showed it as ready, `verify` counted no keys, and a backup that held it as empty counted as good.
A missed rename left a table unreadable in the same way.

**Cause.** Only reads and writes look at a shard's fences. Everything else believed the catalog.

**Fix.** The catalog [learns each shard's fences](../cluster/survey-after-a-rebuild.md) before the shard serves. A tombstone finishes the drop everywhere, and a rename's version is taken on, under the old name.
Until then the shard counts as not serving, so a backup waits and `verify` names it. Checking fences in the backup and in `verify` would have left the table unreadable.

**Tests.** `TestASurvivorThatMissedEveryKindOfChange`, `TestADropThatOneShardHasSeenReachesTheOthers`.

**Cost.** That of the survey.
