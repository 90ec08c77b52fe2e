# A copy of a cluster's disks released the hold of the original's restore

- **Found by** an independent test, by reading.
- **Cause.** A hold is named after its job, which a clone has too. The original checked a hold only until it had once taken it.
- **Fix.** The original checks it every 10 s while it needs the point, and takes it again once it has confirmed that it still leads. A prune within those 10 s can still fail the restore, which then says so.
- **Rejected.** Releasing only in a cluster that can show that it is the original. Every restore that a power cut has interrupted would then leave its hold for good.
- **Cost.** One listing of holds every 10 s for each unfinished restore.
- **Test.** `TestARestoreTakesItsHoldAgain`.
