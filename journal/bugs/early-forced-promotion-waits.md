# A forced promotion waited for ever if it came early

- **Found by** an independent test, which filled a standby's disks in mid-point.
- **How it showed.** `job promote --now --force` still waited after a minute if it was given within 20 s of the point getting stuck. The same command then opened the tables at once.
- **Cause.** Whether the patch was stuck was asked only as the command arrived.
- **Fix.** The leader keeps asking until the patch ends, or the job gets another order.
- **The first version ignored `job pause`,** and opened a paused standby, as an independent test found. It now waits for the resume.
- **Still so.** The order is kept in the leader's memory. After a change of leader the job's reason names the command, which must be repeated.
- **Cost.** None.
- **Test.** `TestAPromotionThatIsForcedBeforeAPointIsStuckOpensItsTables`.
