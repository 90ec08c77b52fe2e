# With full cores, a job blamed its links, or "yielding 2% of its speed to clients"

**Found by** an independent test's model of weak machines.

**Cause.** A node takes the delay of a full core for a queue on its link. It then reports the link as its limit, or clients as soon as it yields anything. The leader corrected only the first, and only if timers were 50 ms late, which they need not be on a full core.

**Fix.** A node reads from the kernel how long its threads wait for a core, which also shows the kernel's networking and quotas (`limits.Contention`, `JobReport.short_of_cores`). If it is short of cores, the job shows processors in place of the link, or of a yield under 20%.
The limit by which nodes pace themselves, and work moves, is unchanged.

In the model, the old build blamed clients or links in most polls that named no node. The new one did so only in the job's first 3 s.

**Cost.** One small file read for each thread, every 3 s while the node loads. Only Linux has those files.

**Tests.** `TestFullCoresAreNamedAlthoughNodesBlameTheirLinks` and `TestAProcessIsShortOfCoresWhileItsThreadsWait`.
