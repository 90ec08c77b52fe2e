# Measuring it all again

The benchmarks were run again after the audit, and each round found something to fix. These are the commits of the manual's figures.

| Code | Rows in the manual |
|---|---|
| f42dcfe, the final code | `request-bound`, `tallowmere`, `thousand`, `many-tables`, `plan`, `uncapped/disk` |
| da395f8, which differs only where the store throttles | The other rows of 30 nodes, `after`, `first`, `limit`, `eight-jobs`, `memory`, `many-shards` |
| 5bae17a, before [the seals](holes.md) | `even` beside the baseline, and `uncapped/ram`. At da395f8, beside other benchmarks, `even` took 41.2 to 42.0 s |
| 06f38d3 | `classic` on 30 nodes except `busy`, on a machine that also ran `many-shards`; `uncapped/own-disk` |
| c7adcff to c4b968c, a round earlier | The single runs of `takeover`, `backup/busy`, and `classic` in `busy` and `tallowmere` |

The last round's fault tests, in order:

| Code | `lab chaos` | Result |
|---|---|---|
| 5bae17a | Seeds 92000 to 92199 | 92111 failed P1: [a lost log](holes.md) |
| e58f3fe | The same; and 93000 to 93099 with only `corrupt`, `power cut`, `kill` and `fill` | 93049 never finished: [two damaged spans](holes.md#two-damaged-spans-that-waited-for-each-other) |
| da395f8 | Both sets again | All passed |
| f42dcfe | 94000 to 94203 | All passed |

At e58f3fe, beside 15 chaos runs, the test suite failed once in `TestReadsAndWritesThroughAnyNode`, whose nodes were starved for over 3 s, [as before](idle-groups.md#slow-is-not-stalled).
At da395f8, `tallowmere` took 123.0 to 128.8 s and [failed P5 once](false-slow-nodes.md#the-seconds-after-a-store-stops-throttling).

`busy` and `many-shards` first ran on a machine whose vCPUs waited 217 to 758 s for their host in each run, against 4 to 37 s on a quiet one. Three of those six runs missed a goal. We ran
both rows again elsewhere for that reason, and the manual gives both sets.

`first` with a small table missed 1.5 in two runs of six, by 0.1 to 0.2 s. They ran five at a time, beside others' set-up; a round earlier the same rows gave 1.25 to 1.39. We did not repeat them alone.

## A run that failed its check

This was [explained and fixed later](false-slow-nodes.md#waiting-taken-for-slowness). At the time we wrote:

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
