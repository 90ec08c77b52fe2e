# A copy from a second history of the fourth release could go unsaved

- **Found by** reading. It was not reproduced with real releases.
- **How it would show.** The fourth release goes on from old disks, and a node keeps a copy from the history that it left. The fifth upgrades the cluster, and replays a log with no checkpoint. The copy's keys later become spare.
- **Cause.** Only an old checkpoint marks a catalog for [the migration](../cluster/one-migration.md).
- **Rejected.** Migrating every cluster whose log began before version 5. The fifth release founds each at version 4 too, and its checkpoints do not say when a table was made, so that means all clusters.
- **Fix.** A node of such a cluster has had a session with the fifth release, which deleted that copy, or kept it as a remnant or a broken replica. So a node lists those that it finds on this release's first run, and saves those. Most disks have none.
- **A gap in that fix.** A node may have taken part in the fifth release's `upgrade finish`, and stopped before it judged a copy. One that has heard of no term but the first now also saves the replicas that its first orders do not name (`TestAReplicaThatTheFifthReleaseNeverJudgedIsSaved`). Doing so on every node would save each replica that moved during a rolling upgrade.
- **Tests.** `TestOnlyARemnantFromAnEarlierReleaseIsSavedWithoutAMigration`, `TestABrokenReplicaFromAnEarlierReleaseIsSavedWithoutAMigration`.
