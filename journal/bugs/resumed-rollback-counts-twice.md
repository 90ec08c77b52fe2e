# A resumed rollback counted its changes twice, and cancelled itself

**Found by** an independent test.

**How it showed.** After a power cut late in its comparison, a rollback of a range ended with "it was being written too fast", although nobody wrote. Meanwhile it showed 100%.
The same came with no fault when shards merged during the job, and then after some tables had been changed.

**Cause.** Restarted nodes hold none of the [recorded ranges](../restore/resuming-a-rollback.md), which shows only when a group catches up. Those ranges were compared again,
but their first writes stayed in the group's files and cost. That doubled the patch, and the expected pause passed `--max-pause`.

**Fix.** A group notes the cost of its lost ranges. If that is over half of its own, or would make it too large, the group drops its files and is compared anew. Lost ranges no longer show as compared.
Subtracting the cost alone would be wrong, since the switch does write those files.

**Cost.** The ranges that were not lost are compared again too. After three such restarts a group goes on as before, so a leader that keeps changing cannot hold it up for ever.

**Test.** `TestARollbackCountsItsChangesOnceAfterEveryProcessHasRestarted`.
