# A repeated standing backup succeeded without its take-over

**Found by** an independent test of operators' tools.

**How it showed.** Another cluster became the owner of a standing backup's repository. The same `backup --every --take-over` again exited with 0, while restores gave the other cluster's data.

**Cause.** The command attached to its job, which had used its take-over.

**Fix.** It attaches only if the cluster still owns the repository, and otherwise advises cancelling the job. To take over again unasked would let a script that repeats the command oust a rightful successor.

**Cost.** Such a repeat reads the history, and so needs the store.

**Test.** `TestNoTimeChoosesARehearsalsPointOnceTheOwnerIsBack`.
