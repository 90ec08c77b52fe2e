# `status` called a point good in which the cluster had just missed an object

- **Found by** an independent test. A backup failed for a missing object of the newest point. Once that job was dismissed, `status` named the point as the last good backup, and said that nothing was wrong. Beside a standing backup it also said that later points were free of the damage, while there were none.
- **Cause.** The last backup was chosen among successes alone. A standing backup kept what it had missed in memory, and reported it as cured before the next root was stored.
- **Fix.** A backup that misses an older object records that on each of the cluster's backups to the repository. None counts as good, and `backup_damaged` is shown, until one stores a point that has found all its objects since. A restore or check that fails a table counts too. No search disproves rot, so that lasts until a full point, or a restore that reads all of a point.
- **A second independent test** broke the first version three ways. A standing point that overtook a full one was taken to descend from it, so the catalog now records each point's origin. A restore forgot its rot once it went on from a copy, and a prune's was never counted, so both now stay on the job.
- **Fixed later.** [A restore that has a mirror from the start passed over rot](mirror-hides-rot.md).
- **Cost.** The record needs cluster version 7. Points are doubted together, so `status` may say that there is no good backup although an older one is sound.
- **Test.** `TestStatusCallsNoDamagedPointGood`, those in `rot_test.go`, and the model in `TestEveryBackupThatSucceedsRestoresFromItsOwnURL`.
