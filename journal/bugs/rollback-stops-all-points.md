# A rollback of many tables kept a standing backup from adding points

**Found by** an independent test.

**How it showed.** While 160 tables were rolled back, a backup with `--every 1s` added no point for 16 to 23 s, although no table closed for over 0.3 s.

**Cause.** A cut fails while a selected table is closed. The rollback closed its next wave milliseconds after opening the last, and the
backup's tries backed off, so they rarely hit a gap.

**Fix.** The two take turns. A cut counts itself in `View.WaitingCuts` and waits for the present switch, and no wave is fenced while that
count is above zero. The cut waits without the lock on names, since a switch may take 30 s and tables must be created meanwhile.
Each wait is bounded, and a stuck switch is not waited for, so neither side starves the other.

**Cost.** A wave waits for one cut, and at most for 5 s.

**Still seen** on a machine with ten times more runnable threads than cores, with gaps of up to 27 s. In the run that was traced, each cut came within 0.3 s of the last point, so the turns work.
But storing a point took up to 16 s, and a slow one leaves the next more rolled-back tables to store. Why storing was so slow was not traced.

**Test.** `TestAStandingBackupAddsPointsBesideARollbackOfManyTables`.
