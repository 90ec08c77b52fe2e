# Another copy undid `backups copy --take-over`

**Found by** an independent test of recovery points.

**How it showed.** A take-over set a rehearsal's point aside. A third copy still had it, so a restore with that mirror chose it, and a plain copy made it the newest again.

**Cause.** Going back to an earlier history left no mark, so the rejected one still looked like its continuation.

**Fix.** The entry records the first step that was gone back on, and a history with that step counts as diverged. Beginning a new term instead would have cut the destination off from its source and its owner.

**Test.** `TestNoOtherCopyUndoesACopysTakeOver`.
