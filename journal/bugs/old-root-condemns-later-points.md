# One old point's damaged root made `status` call later points damaged

- **Found by** an independent test.
- **How it showed.** After a `diff` of that point with `--mirror`, `status` had no good backup, although the later points passed `inspect --check`.
- **Cause.** A root's damage was recorded like that of a data file, which all points since the last full one may share. No other point reads a root.
- **Fix.** The command still warns, but the damage is recorded only if that point is the last good one at the URL.
- **Cost.** One pass over the jobs for each damaged root.
- **Limit.** The record does not say that it is of a root. So that of the last point stands like any other, until a full point or a whole verification.
- **Test.** `TestAnOldPointsRottenRootDoesNotCondemnLaterPoints`.
