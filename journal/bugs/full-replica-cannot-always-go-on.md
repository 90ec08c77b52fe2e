# A full replica cannot always go on with the log alone

**Found by** an independent test of the core, on real processes. **Open.**

**How it showed.** With one disk full and another node away, deletes and drops waited until that node returned, against P9. Nothing was lost.

| The full replica | Cause | Why it is not fixed |
|---|---|---|
| Is offered a snapshot of under half its free space | `allowance` admits it, and ignores the space kept for logs and other arriving snapshots. Each try fails, and the log alone is never chosen | Going on with the log alone after a try that ran out of room passed the reproduction, in which 18 of 20 deletes had failed. It was not kept: a passing lack of room would then cost a copy that a later try could have made |
| Is a restore's late one | It may not give up the start of its log, which brings the backup up to date | That would give up one way to recover the data, and the coordinator would still count on it. Not tried |
| Restarted after missing writes, in a cluster without witnesses | It never reaches its floor, so its disk is never proven. Going on without data restarts the replica, which would then wait for the absent member | The answers of its recovery would have to outlast that restart, which changes the rule for old disks. Not tried |

**Tests.** `TestADeleteGoesOnBesideAnyFullReplica` has the three, and is expected to fail.
