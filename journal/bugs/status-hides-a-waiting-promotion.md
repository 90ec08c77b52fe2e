# `status` hid a waiting promotion

- **Found by** an independent test.
- **How it showed.** A promotion waited on a paused standby, and the operator interrupted it and called the move off. `status` showed nothing of it, and the `job resume` that it advised opened the tables and stopped production's backups.
- **Cause.** Neither the description nor the reason of a pause looked at the job's stage.
- **Fix.** `status`, `jobs`, `job resume` and an interrupted command say that a promotion waits. The reason begins with the command that calls it off.
- **Cost.** None.
- **Test.** `TestAPromotionThatWaitsIsShown`.
