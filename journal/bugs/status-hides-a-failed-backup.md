# `status` hid a failed backup

- **Found by** an independent test of the operator's tools.
- **How it showed.** It said that nothing was wrong, though no backup had succeeded since one had failed.
- **Cause.** A success of any job with a higher number counted as later.
- **Fix.** A failure is cleared only by a cut from after it, in the catalog's order. A standing backup's is cleared only by another standing one.
- **Test.** `TestAFailedBackupShowsUntilALaterCutStandsInForIt`.
