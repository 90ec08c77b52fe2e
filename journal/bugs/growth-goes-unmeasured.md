# A point's growth went uncounted beside another restore, or if its changes had rotted

- **Found by** an independent test of [the first fix](changes-outgrow-the-plan.md).
- **How it showed.** Two restores that each fitted alone were both accepted, and neither ended. So was one that did not fit, if only its mirror had sound changes. With a rate limit, the stuck job blamed that.
- **Cause.** Changes that fitted at worst were not measured, and so were recorded at their stored size: the next job was promised the difference. The sample turned to a mirror only for an error, not for a wrong hash. Copies that keep failing use up a rate limit, which came first among the causes.
- **Fix.** Changes go unmeasured only if, uncompressed, they also take at most a hundredth of any node's room. The sample takes each extent from the first copy that has it whole. A failing copy is named before the rate limit.
- **Why not always measure, or record the worst case.** The first delays every small restore of a point. The second refuses jobs that fit.
- **Cost.** More restores read the sample, of about 32 MiB for each kind of change. An unmeasured job can still take a hundredth of the room more than it counts.
- **Tests.** `TestARestoreIsNotPromisedTheRoomThatAnothersChangesGrowInto` and `TestChangesThatHaveRottedAreMeasuredAtAMirror` in `test/whole`, and `TestARateLimitIsNotBlamedForCopiesThatFail` in `test/simulation`.
