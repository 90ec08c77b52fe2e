# A plain restore took a partial point that lacked a dropped table

**Found by** an independent test of operators' tools.

**How it showed.** Beside a standing backup, a table was dropped and was being restored when the cluster was lost. A restore took the partial point, and exited with 0 without that table.

**Cause.** [The check](restore-of-a-narrow-point.md) read only the last whole point, which was from after the drop.

**Fix.** If a partial point names a selected table as missing, and there are earlier points that the check has not read, the restore needs `--point`. Reading them all could take hours.

**Cost.** That also holds for a table that no point has ever had.

**Test.** `TestAPartialPointIsRestoredOnlyByItsID`.
