# A steady flow of small restores kept every restore from ending

- **Found by** an independent test of [the fix for shared waits](splits-starve-every-job.md).
- **How it showed.** While a 50 kB restore began every 0.2 s, a loaded 6 MB restore stayed at "merging small shards", as did all the others.
- **Cause.** A job could end beside other jobs' merges only if the whole cluster was compact, and each new restore brings a small shard. That fix's test gave each tiny restore 100 tables, which raised the bound by two.
- **Fix.** Success promises the bounds over the job's own shards and those of finished jobs. After its 15 s, a job is judged, and the cluster evened out, without the small or unreported shards whose tables all belong to jobs that cannot end yet anyway (`balance/transient.go`). Those jobs still wait for them.
- **That was not enough.** In 12 of 27 simulated flows, some tiny job still took over 45 s. A small shard preferred its smaller neighbour, so a row of tiny shards could go on merging with new arrivals and never join the large shard beside it. It now prefers a neighbour that is not small.
- **Rejected on paper.** Letting loaded jobs take turns, oldest first: one that is stuck would hold up all later ones.
- **Result.** In those 27 flows, of two restores a second for 500 s, the oldest unfinished job's age stayed level. It peaked at 18 to 68 s, most where each merge needs three moves.
- **Cost.** Such a job's summary leaves those shards out. A small shard may take up to three more moves to reach the neighbour that it prefers.
- **Test.** `TestEveryJobEndsInAFlowOfSmallRestores`, which also checks compactness over the finished jobs at each success.
