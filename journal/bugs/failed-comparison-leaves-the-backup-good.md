# Rot that fails a comparison leaves the backup good (open)

- **Found by** an independent test.
- **How it shows.** With no sound mirror, `diff`, a dry run and the rollback of a range name the damaged file, and `status` goes on calling the backup good. So it does after a restore has failed on a damaged root.
- **Cause.** `diff.Respond` returns a comparison's error before it sends the suspects, so the leader judges only those of parts that succeed. For a root, `Submit` returns before `reportRot`.
- **Likely fix, untried.** Send the suspects as a detail of the `DATA_LOSS` status, keep them in `parts.Error`, and judge them as any others.
- **Test.** `TestTheDamageThatFailsADiffCountsAgainstTheBackup` is marked as a known bug.
