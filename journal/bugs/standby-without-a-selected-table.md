# A standby whose only table was renamed paused with the wrong advice

- **Found by** an independent test.
- **How it showed.** With `--tables`, the standby said that a pattern matched nothing, and its promotion waited.
- **Cause.** The point has no table that it selects. Applying it would delete all that the standby has, which may be the last copy, so the pause is right. But it gave no way on, and by the code, a long catching-up that was divided at such a point stayed there even after the table had its name back.
- **Fix.** Such a point counts as one that has left tables out: the standby passes over it to the newest, and otherwise names the cause and `job promote --now`.
- **Cost.** None.
- **Tests.** `TestAStandbyKeepsItsOnlyTableWhileTheSourceHasRenamedIt`.
