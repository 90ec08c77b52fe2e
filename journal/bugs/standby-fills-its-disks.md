# A standby filled its disks with half a point

- **Found by** an independent test.
- **How it showed.** The source outgrew the standby. That committed a point, wrote it until its disks were at 96%, and then had no whole point. No promotion ended.
- **Cause.** Only the files of the patch were checked, and against 95%. Nothing counted the writes to the replicas.
- **Fix.** A round checks [the rule for patches](../restore/room-for-patches.md) before it downloads anything, and again before the commit. Without room it drops the files, and loads the tables for which that takes less. Failing that, it tries the next point alone, and otherwise pauses with the reason.
- **Cost.** A standby above 85% pauses until it has room or `--emergency`, where it went on to 95%.
- **Tests.** `TestAStandbyWithoutRoomForAPointOpensTheOneBefore`, `TestAStandbyGoesAsFarAsFitsAndOnOnceItHasRoom`.
