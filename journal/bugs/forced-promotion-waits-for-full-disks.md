# A forced promotion waited for a patch that could not be finished

- **Found by** an independent test.
- **How it showed.** With disks that filled while a point was written, `job promote --now --force` never ended, although it is to open the tables as they are.
- **Cause.** The catalog lets a committed patch finish first, which is right while it gets on.
- **Fix.** Once the patch has been held up for 20 s, the job names that command, and the leader gives the patch up for it. The summary [says so](forced-promotion-says-changes-were-lost.md).
- **Cost.** None.
- **Tests.** `TestAForcedPromotionGivesUpAPointThatFullDisksCannotTake`.
