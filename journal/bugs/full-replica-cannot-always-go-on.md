# A full replica could not always go on with the log alone

**Found by** an independent test of the core, on real processes. One case is **open**.

**How it showed.** With one disk full and another node away, deletes and drops waited until that node returned, against P9. Nothing was lost.

**The rule now.** A needed member whose snapshot does not fit goes on [without its data](full-disk-and-crash-stop-deletes.md), if the leader has proof that a third member holds that data. Four exceptions are gone.

| The exception | Cause | Fix |
|---|---|---|
| The snapshot was estimated to fit | `allowance` ignores the space kept for logs, and other arriving snapshots. Each try failed, and the log alone was never chosen | A try that runs out of room counts as an estimate that does. This had been rejected, since a passing lack of room would cost a copy. It costs one only until the next try, as such a replica keeps asking, and keeps its old pairs |
| The full replica is a restore's late one | It would not give up the start of its log, which brings the backup up to date | It does, on the same proof as any other: two members have the data. The coordinator no longer counts on it to load from the backup |
| It restarted after missing writes, without witnesses | Going on without data restarts the replica, which then waited for the absent member | A disk cannot be rolled back while its process runs. So the new replica takes over the old one's answers, or its trust (`recovered`) |
| The leader restarted | It knew only in memory that the absent member had the data | While some member lags, the voter that is ahead is stored with each commit index (`noteAhead`). That had been thought to need a synced write for each commit. But a restarted leader applies only up to its stored commit index, so one value for both is enough |

**Rejected.** Storing that voter with each checkpoint needs no new format, but a crash within 5 s of a put leaves the stall.

**Cost.** 16 more bytes in a replica's hard state while a member lags, from format 7. Until `upgrade finish`, a restarted leader waits as before. A late replica that has given up its log is filled by a snapshot, and not from the backup.

**Still open: the absent member is the late one.** The leader then has the only current copy of the data. If the full member gave up its log, the loss of the leader's disk would leave the shard depending on the backup, which P7 does not allow.
Refusing puts beside a late replica would prevent that state, but one full disk would then stop writes during a restore. The state lasts until the late replica has loaded, which a full disk makes urgent.

**Tests.** `TestADeleteGoesOnBesideAnyFullReplica`, `TestARestartedLeaderLetsAFullMemberGoOnWithoutItsData`, and `TestWithdrawalsAndDatalessMembersLoseNothing`, whose late members now go on without data too. `TestDeletesGoOnBesideAFullDiskAndADeadLateReplica` is expected to fail.
