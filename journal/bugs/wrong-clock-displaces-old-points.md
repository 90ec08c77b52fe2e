# A jump of the leader's clock cost the oldest daily and monthly point

- **Found by** an independent test, before any release had it.
- **Cause.** A standing backup prunes by the clock that dates its points. A misdated point began a new day and month, and so took a place among those kept.
- **Fix.** Its prunes count neither the newest day or month, nor one that follows a gap. With a right clock that keeps one more of each. A clock that runs fast for days takes [a second witness](fast-clock-expires-points.md).
- **Rejected.** Asking other machines' clocks, which one time server sets all at once. Waiting a day after each gap, which would stop the prunes of a job with a short interval.
- **Test.** `TestNoJumpOfAStandingBackupsClockCostsADailyOrMonthlyPoint`.
