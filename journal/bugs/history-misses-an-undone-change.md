# `backups history` missed a change that had been undone

- **Found by** reading, and by an independent test, before any release had it.
- **How it showed.** Among over 64 points, it listed nothing for a table that was renamed and renamed back, or that gained files and lost them again. The search for a table's last point could pass over a short-lived one, and name an older one.
- **Cause.** Two points with the same objects for a table counted as proof for all between them.
- **Fix.** Only an equal `changed_in` does. Every other point is read, 64 at a time. Giving every table that field would have rewritten all table entries once, and shown as a change of each.
- **Tests.** `TestATablesEventsAreAllFoundAmongManyPoints`, `TestTheHistoryOfATableShowsARenameAndItsReturn`.
- **Also found.** Both named a rehearsal's disputed point as the one to restore. They now leave those out, and the history marks a replaced cluster's (`TestNoAdviceNamesADisputedPoint`).
