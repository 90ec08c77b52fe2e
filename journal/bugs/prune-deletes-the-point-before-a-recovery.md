# Prunes deleted the last point before `recover --shard`

- **Found by** an independent test. It took a recovery between `upgrade finish` and the next point, or a backup that was cut before the recovery and stored after the next standing point. The deleted point had the only copy of the lost writes.
- **Cause.** A recovery began a tenure only if the history's last entry was of format 4. And the tenure began after the newest admitted point, so a late one fell into it.
- **Fix.** Any entry of format 4 begins that tenure, after the last point that was cut before the recovery, stored or not. An entry that does not get past that point, such as a take-over's, leaves the recovery to a later one. The last cut of any kind would not do: a slow backup from after the recovery would then be kept in place of the one from before.
- **Cost.** None.
- **Test.** `TestThePointBeforeARecoveryStaysIfAnEarlierReleaseAddedIt` and `TestThePointBeforeARecoveryStaysIfItIsStoredLate`.
