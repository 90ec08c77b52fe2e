# `--as-of` passed over a lost point

**Found by** an independent test of the fifth release.

**How it showed.** With Tuesday's root lost, Tuesday's time restored Monday's data with exit status 0. So did a copy whose record of a gap had been dropped. After a failback's `backups copy --take-over`, a time gave the idle cluster's data. A time in the future gave the newest point, and `--replace` then discarded later writes.

**Cause.** Any missing point counted as pruned, unless a copy had recorded a gap. Points that were set aside counted for nothing.

**Fix.** [Each root names the point before it](../restore/owner-by-word.md#choosing-by-time), and a time that the roots do not settle is refused. So are a time of two histories, and one that is yet to come.

**Tests.** `TestNoTimePassesOverAMissingPoint`, `TestNoTimePassesOverALostPointThatWasSlowToStore`, `TestNoTimeChoosesBetweenAHistoryAndOneThatItHasReplaced`, `TestATimeThatIsYetToComeIsRefused`.
