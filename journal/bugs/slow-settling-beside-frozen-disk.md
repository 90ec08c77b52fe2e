# A restore beside a frozen disk could take over a minute to end

- **Found by** CI: `TestTrials/frozen_disk` failed in one full run of three, with nothing but the other tests on the machine.
- **How it showed.** All 12 tables were open after about 9 s. The disk counted as frozen after 23 s. For the last 33 s of the trial's minute the job moved, merged and split shards of about 1 MB, and it was still making progress.
- **Causes.** Three waits were found.
  - Until the disk counted as frozen, the balancer sent copies to it, and paused shards for merges that it could not join. Each tied a shard up, and was then done again.
  - The node counted as away only from then, so the job waited for it a second time.
  - An absorbed shard is unheard of until the merged one has been measured. The job ordered nothing meanwhile, so merges took turns.
- **Fixed so far.** A disk that has stopped answering gets no copy or merge that can wait. Once frozen, it has been away since it stopped answering. Merges are ordered while a shard is unheard of, though no job ends then.
- **What remained.** The trial's shards are barely over 1 MiB, and a job still waits for each that turns out small. With two trials and other work on four cores, the restore took 25 to 48 s in four runs, and 28 to 55 s without these changes. Under the race detector on a busy machine it took 24, 42 and 58.5 s, and in a fourth run passed the minute while still merging.
- **Leads.** A shard's stored size can change with its leader: in the failed run one went from 1.46 MB to 0.97 MB with the same logical bytes, and so became small. The run of 58.5 s spent 20 s waiting to hear how one shard of an earlier job stood. `View.Heard` waits for a report from every live node, even one whose disk is frozen, and absent nodes' replicas are not replaced early meanwhile. Neither is shown to be the cause.
- **Fixes that failed.** Running fewer clusters at once, on the guess that the trial [only lacked CPU](restore-waits-for-routine-measurements.md). Letting a job end, within P4's bound, while other jobs' shards had yet to merge was written and left out: those merges would change the counts that the job had just reported as even, and it changed no job's time in 301 seeds of the simulation.
- **Cost.** Evening out and merging pause for a node while its disk does not answer. A frozen disk's replicas are replaced about 20 s sooner.
- **Tests.** `TestADiskThatHasStoppedAnsweringIsGivenNoWorkThatCanWait`, `TestAFrozenDiskHasBeenAwaySinceItStoppedAnswering` and `TestAJobsMergesDoNotTakeTurns`. `TestTrials/frozen_disk` was marked as expected to fail until the work on [failing nodes](../restore/failing-nodes.md), and must now pass.
