# An early take-over hid the tables that were not restored

- **Found by** an independent test.
- **How it showed.** After a disaster, one tenant was restored and the repository taken over. A plain restore then succeeded with one table of three, and a restore of the rest matched nothing.
- **Cause.** A table that a whole point lacks counted as dropped, even across a change of owner.
- **Fix.** A take-over is refused if the cluster lacks a selected table of the last owner's, unless it has `--allow-partial`. One that has them all marks its term. After any other, those of earlier releases included, a restore compares its point with the former owner's last, which prunes keep. A table counts as dropped if the next owner's first remaining point has it.
- **Cost.** A take-over reads one point's list of tables. After an unmarked one, a restore without `--point` lists all roots and reads up to four such lists. It is refused needlessly if a table was dropped and all later points with it are pruned, until `backups prune --delete` gives up the former owner's point.
- **Tests.** `TestTablesThatTheNextOwnerNeverHadDoNotCountAsDropped`, `TestAnEarlyTakeOverHidesNoTable`.
