# A promotion took a copy for the repository

- **Found by** independent tests.
- **How it showed.** A standby followed the off-site copy. Freeze, backup and promote all exited with 0, and the new cluster lacked every write since the last copy. With a replica first and the real repository as `--mirror`, the promotion took over only the replica, and said that the old cluster was shut out.
- **Cause.** The first location without the mark of `backups copy`, or else any, counted as the repository.
- **Fix.** A promotion takes over [the home](../restore/what-a-repository-proves.md). If no location is that, it is refused, even at a frozen point, since that mark outlives a move that was called off. `--from-copy` applies the copy's newest point, takes the copy over and opens. The standby says so when it starts, and in `status`.
- **Found with it.** A promotion opened a frozen point that was partial. It now waits for a whole one. After a failover, a partial point still opens, and the summary names what it lacks.
- **Cost.** A standby that spells the URL differently from its source needs the flag too. The catalog records it from cluster version 7. Before that it lives in the leader's memory, and after a change of leader the job pauses and names the command to repeat.
- **Tests.** `TestAPromotionFromACopyNeedsAnOperatorsWord`, `TestAPromotionFromACopyOutlastsItsLeader`, `TestAPromotionTakesOverTheOriginalAndNotItsReplica`, `TestAMoveOpensNoPointThatLacksATable`.
