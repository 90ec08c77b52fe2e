# `export --from-disk` preferred an older replica to a kept copy

**Found by** an independent test of the fixes to recoveries.

**How it showed.** Adding an older folder gave an overwritten value, and two of them gave it as a whole table.

**Cause.** A kept copy was read without the end of its log, and so ranked last.

**Fix.** It is ranked by that, and no copy that it outdates counts as current.

**Cost.** None.

**Tests.** `TestAnExportTakesAKeptCopyThatIsLaterThanAMembers`.
