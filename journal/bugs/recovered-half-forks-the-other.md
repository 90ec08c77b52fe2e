# Recovering the left half of a split forked the right half

- **Found by** an independent test of recoveries. It was a regression of [the fix for a logged split](survivor-breaks-at-a-logged-split.md), and was never released.
- **How it showed.** The right half had lost one disk and was never recovered. Yet it gave overwritten values, and its replicas differed for good.
- **Cause.** The survivor had logged the split, and not applied it. Forced to go on alone, it founded the right half with itself as the only member, under the ids that the real group uses.
- **Fix** (`splitsOffAnother` in `internal/node/copies.go`). A survivor commits a logged split only if its record still orders that one. Otherwise it becomes a remnant, and is revived with its record's keys. The rest stay as a remnant until the right half fills the node, or is recovered from it.
- **Rejected.** Founding the half with the members of the split's time. The others may have committed the split elsewhere in their logs, after other writes, so that replica would begin with other pairs than theirs.
- **Test.** `TestASurvivorLeavesOutALoggedSplitWhoseRightHalfHasGoneOn` in `internal/node`.
- **Cost.** None.
