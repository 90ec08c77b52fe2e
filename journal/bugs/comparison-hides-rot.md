# A rollback, `diff` and the reading of a manifest hid the rot that they passed over

- **Found by** a review of [the same fault in a load](mirror-hides-rot.md).
- **How it showed.** With `--mirror`, the command succeeded without a word, and `status` went on calling the rotten backup good.
- **Cause.** Both readers turned to the next location and dropped the error.
- **Fix.** Each keeps the extent that was wrong, and where. Afterwards the leader has up to five nodes read that extent at that location alone. It is rot if two find it damaged, none finds it whole, and the location still serves the point's root. The job or command warns, and `status` doubts the backup. A command that has no job, such as `diff`, a dry run or a refused restore, records that with the cluster's last backup there.
  A page is now checked before its location is left, so a wrong one is fetched from a mirror as a missing one was.
- **Rejected.** Proving it during the comparison could lengthen a table's pause. Believing one node would condemn a sound backup for a bad path, or a mirror that merely lacks the newest point.
- **Wrong guess.** The first test changed a key that lay outside the damaged file, so the rollback rightly read nothing. It would have failed with any fix.
- **Cost.** None without damage. With it, one extent is read [a few times](judging-rot-is-unpaced.md) by each of those nodes. The record needs cluster version 7, and nodes of the sixth release report nothing.
- **Limits.** A leader that dies between a comparison and its judging forgets the suspicion. A standby's later points still turn to a mirror in silence, but its cluster's `status` does not speak of the source's backups.
- **Tests.** `TestRotThatAMirrorMakesUpForIsReported`, `TestWrongAnswersThatPassDoNotCondemnABackup`.
