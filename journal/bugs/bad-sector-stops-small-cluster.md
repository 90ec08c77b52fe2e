# One bad sector, met when everything restarts, stops a small cluster until an operator acts (a stated limit)

- **Found by** an independent test of storage.
- **How it shows.** All processes of a cluster of three or five nodes are killed, and one can then not read its log. That node's shards, or the catalog if it is a coordinator, do not serve.
- **Cause.** The process [keeps its disk until all serve without it](bad-sector-at-start-up.md). The others have restarted and have no witnesses, so they wait to hear from it.
- **A fix that was undone.** The process gave its disk up once the other members were present with readable copies, even if those were still waiting. An independent test of that fix lost an acknowledged write:
  one member had missed it, one had an old disk, and the third had only a passing outage of reads. It also emptied a coordinator beside one that was still being refilled.
- **Why safety needs the wait.** That history looks, to every process, exactly like a bad sector beside two sound disks. Only the outage's end tells them apart, and no length of time rules it out.
- **What helps.** The process's log names the step: if the fault lasts, empty its data folder and start it again. That counts as the one lost disk.
- **Tests.** `TestAnOutageOfReadsBesideAnOldDiskLosesNothing` fails with the undone fix, and `TestEmptyingADiskWithABadSectorEndsTheWaitForIt` takes the step. All are in `test/e2e`.
