# A lost history passed for none

**Found by** an independent test of recovery points.

**How it showed.** With `history/` deleted, a default restore took a point that had been set aside.

**Cause.** Nothing read the marker's version, which could not be trusted anyway, since it was raised before the first entry.

**Fix.** It is raised after that entry. A raised marker beside points and no entry stops default restores, prunes, copies and backups until a `--take-over`.

**Test.** `TestALostHistoryDoesNotPassForNone`.
