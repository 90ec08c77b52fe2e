# A rehearsal's points still counted after the owner had taken its repository back

**Found by** the author of [histories](../restore/one-history.md), by reading.

**How it showed.** After the owner's `backup --take-over`, `--as-of` chose a rehearsal's points, and a prune kept them in place of the owner's.

**Cause.** A take-over changed only who may add the next point.

**Fix.** It marks as disputed the terms after its own last one, or after those of the owner whose point it has restored. A restore that would choose such a point is refused, and names it and the last undisputed one. Prunes do not count them.

**Rejected.** Setting them aside: a former owner that takes over by mistake leaves the same entries, and `--as-of` would then silently skip the real points, and copies would leave them out.
Disputing all after the restored point: going back to before a bad write is a plain succession, and the former owner's later points are still the truth of their time.

**Cost.** Disputed points need `--point`, and are not thinned out until they are older than all the others.

**Not covered.** A cluster that has never owned the repository and has wholly restored none of its remaining points gives no evidence, and disputes nothing. Nor does a take-over before `upgrade finish`, which stores no history. The mark goes with its term, after 256 more.

**Tests.** `internal/storage/repository/dispute_test.go`.
