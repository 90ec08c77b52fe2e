# A rehearsal's points still counted after the owner had taken its repository back

**Found by** the author of [histories](../restore/one-history.md), by reading.

**How it showed.** After the owner's `backup --take-over`, `--as-of` chose a rehearsal's points, and a prune kept them in place of the owner's.

**Cause.** A take-over changed only who may add the next point.

**Fix.** It marks as disputed the terms after its own last one, or after those of the owner whose point it has restored. A restore that would choose such a point is refused, and names it and the last undisputed one. Prunes do not count them.

**Rejected.** Setting them aside: a former owner that takes over by mistake leaves the same entries, and `--as-of` would then silently skip the real points, and copies would leave them out.
Disputing all after the restored point: going back to before a bad write is a plain succession, and the former owner's later points are still the truth of their time.

**Cost.** Disputed points need `--point`, and are not thinned out until they are older than all the others.

**Gaps in the first fix**, found by reading and closed later:

| A take-over | Now |
|---|---|
| By a cluster that never owned the repository and restored no whole point disputed nothing | A partial restore is its link. With none, every owner after the oldest point's is disputed |
| Before `upgrade finish` stored no history, and so no dispute | It is refused if it would dispute anything. An earlier release's is inferred from the roots, where one cluster's points lie on both sides of another's |
| That had stored nothing yet could fire late and oust a clone of its cluster, since the two have one id | The job remembers the last term, not the owner's id. It also lapses if the owner's leader changes in those seconds, and must then be repeated |

An earlier release's take-over by a new cluster left no sign of which point that had restored, and counts as a plain succession. The mark goes with its term, after 256 more.

**Tests.** `internal/storage/repository/dispute_test.go`.
