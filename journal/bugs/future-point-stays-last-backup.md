# A deleted point from the future stayed the last good backup

**Found by** an independent test with wrong clocks.

**How it showed.** `status` kept naming it, and since it was full, so was every later point.

**Cause.** A cluster ordered its own backups by their dates.

**Fix.** It orders them by the catalog's revision at their cuts. `status` leaves out one that is dated over a minute ahead.

**Wrong guesses and rejected fixes.** Jobs' numbers need no new field, but do not order a standing backup's points among other jobs'.

**Cost.** A new field, `cut_revision`, from cluster version 5.

**Tests.** `TestBackupsAreInTheOrderOfTheirCutsWhateverTheirDates`.
