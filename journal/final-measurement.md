# Measuring it all again

Every one-machine benchmark was run again after the audit. The code changed once more on the way (c4b968c, which counts bytes as they
arrive; see [the time left](expected-time.md)), and not every row was repeated after that.

| Code | Rows in the manual |
|---|---|
| 6fe6db0 | `classic` on 30 nodes, except `busy` |
| c7adcff to 4d64a92, which differ in the product only by debug logging | `even` beside the baseline, `uncapped`, `many-shards`, `thousand`, `busy`, `backup/busy`, `tallowmere`, `many-tables`, `plan`, `first`, `limit`, `eight-jobs` |
| c4b968c | `store-bound`, `request-bound`, `slow-node`, `dead-node`, `flaky-store`, `backup/even`, `after`, `memory`, `takeover` |

`even` took 41.4 to 41.7 s at c4b968c. `lab chaos` passed seeds 60000 to 60199 before that change, and 70000 to 70199 after it.

## A run that failed its check, not yet explained

`request-bound` with seed 52829106, beside three other benchmarks, took 1.12 x the floor and read every key back right. But it moved 17
replicas, and ended with a node at 44 replicas where 43 are allowed with no faults, and one at 15 leaders where 14 are. The five other runs of
the audit had skews of 1.002. No logs were kept. The count of ready tables stood almost still from 26 to 32 s, so the guess is that one node
lagged, was named as slow, and so loosened P5 to 1.25. The benchmark does not print whom a job names, and should. Whether that node was
really slow, or only lost its share of a throttling store, is open. So is whether c4b968c had a part in it.

The one full run of `tallowmere` under `classic` failed the same check, with skews of 1.20. Its nodes have low priority, and the machine's
load reached 500, so its 381 s is no fair figure either. The manual uses the 330 s that its requests need.

## A ratio that flattered us

We first ran three `after` benchmarks at once, and got p99 ratios of 0.06 to 0.57. The reference was spoiled: p99 after compaction was 33
to 119 ms, probably as the other runs were compacting just then. Alone, it is 4 to 7 ms, and the ratios are near 1. One run alone gave 244 ms
before compaction, while the machine's vCPUs waited 1,963 s for their host, against about 30 s in the others.

## Status calls and the takeover

Once the lab gave the coordinators priority over the nodes, the slowest status call in `tallowmere` fell from 0.12 to 0.52 s to 12 to 14 ms,
with no change to the call. So that gain is the lab's, and shows what coordinators on machines of their own would do.

In the last `takeover`, the job had 3.385 GB at 65.9 s and 3.528 GB at 68.4 s, so downloads lost nothing. One status call waited 1.9 s for
the new leader, whose first answer was 0.25 GB too low. The whole run took 126.7 s, against 120.0 to 124.8 s with no kill and no second job.
