# A restore with a mirror hid the rot that it passed over

- **Found by** an independent test.
- **How it showed.** The restore succeeded without a word, and `status` went on calling the rotten backup good.
- **Cause.** A node turned to the mirror after one wrong answer, which proves nothing, and so had nothing to report.
- **Fix.** Files stay with a location that answers wrongly until one of them has been judged there, by the rule that a restore without a mirror uses. The replicas' reports then name the URL, so the leader records it before it seals their shard. The job warns, and `status` doubts that backup. A later check clears only the URL that it has read.
- **Rejected.** Reporting the first wrong answer would condemn a sound backup for one node's bad path. A proof in the background could end after the job.
- **Cost.** Each node that meets damage at a location reads those files about six times, once in a job. A restore that meets none is unchanged. The record needs cluster version 7. With `--verify-only` a shard has one replica, so one node's repeated finding is enough for the warning.
- **Elsewhere.** A comparison, and the reading of a manifest, [had the same fault](comparison-hides-rot.md).
- **Test.** `TestRotThatARestorePassesOverIsNotCalledGood`.
