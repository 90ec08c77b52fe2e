# After `recover --shard`, a standby and a prune deleted the last copies of acknowledged writes

- **Found by** an independent test.
- **How it showed.** A shard went on from a stale replica. The standing backup added points without the lost writes, the standby applied them, and a routine prune deleted the points that had them.
- **Cause.** The recovery left no mark in the repository.
- **Fix.** A history's term records the gen of the cluster's last recovery, and a point that was cut after a later one begins a tenure. The rules for a former owner then keep the last point, and pause standbys. Requiring `--take-over` instead would stop backups just when a shard has one copy.
- **Tests.** `TestTheLastPointBeforeARecoveryStays`, `TestARecoveryFromAStaleReplicaCostsNeitherTheLastPointNorTheStandby`.
