# Telling a link's queue from delay elsewhere

## The problem

[The link's governor](clients-first-on-links.md) had [three faults](../bugs/link-stays-at-a-low-capacity.md) that showed only under the race detector. The worst left a restore with a tenth of a link.

The model drew all its random numbers from one source, in whatever order its goroutines ran. It now has a source for each series, so a seed fixes a run, and 300 seeds take a minute.
That alone removed the fault after a fall in capacity. The model's 48 workers had asked for their turn and paid for it in two calls, so several could take one turn; the real loader holds a lock across both.
With such a lock, the old model failed 0 of 60 runs under the race detector, against 19.

The seeds then showed that the worst fault was far from rare once the delay varied, or after a stall. Any late step could end a trial, and the next came 10 to 60 s later.

## The design

| Rule | What it is for |
|---|---|
| Delay that is left once work has given up twice as much time is foreign, until it falls | A constant delay then looks like none. It replaces a drain of up to 0.7 s for each late spell |
| A trial asks for 1.1 times the most that the link has carried, and up to 1.5 times once that has doubled | The rate cannot run ahead of a store that answers late, which had looked like a full link |
| It ends on two full steps that agree, or on one with a queue of 30 ms | One late step is chance |
| The next trial comes after 0.5 s, then 2, 8, 32 and 60; after a fall, within 10 | A wrong capacity lasts long only if several trials in a row were wrong |
| A long queue that empties at a steady rate confirms the capacity for 10 to 60 s | Nothing but the link explains that. It spares busy clients the early trials |
| A drain keeps a tenth of the rate, not three tenths | By itself it took the failures at the start from 4 of 100 seeds to none |
| Downloads too owe half a second at most | A store that limits requests is asked for whole files, so one of them under a low rate meant minutes |

On the model's link of 5 MB/s, with 100 to 300 seeds. Cells give the work's share of the link, as median and worst.

| Delay from elsewhere | Before | After |
|---|---|---|
| None | 0.91; 0.90 | 0.91; 0.89 |
| 100 ms | 0.87; 0.37 | 0.90; 0.86 |
| Waves of up to 100 ms, and the store 150 ms further away | 0.25; 0.08 | 0.81; 0.40 |
| 120 ms at random, and that store | 0.88; 0.41 | 0.78; 0.65 |
| 120 ms at random, from 36 s after the link stalled | 0.05; 0.04 | 0.76; 0.39 |

The worst p99 of a run that includes the start fell from 82 ms to 57. With clients at half of the link, none of 300 seeds passes 100 ms. At 60%, 87 do.
The governor has as many rules as before: each of the simpler ones below lost on one kind of link.

## What was tried

| Option | Result |
|---|---|
| One rule for every verdict: the link has fallen so many ms behind the rate, in steps with a queue | A drain cancels the count, so a fall was found after 1.2 s, and 18 of 100 seeds failed. Slight queues gave samples that wore the capacity down |
| Trials only by the fourfold schedule, with no confirmation | The simplest, and as good on the model. But on links that share fairly, each trial costs busy clients 0.7 s of long waits, and their p99 was 190 to 310 ms |
| Every confirmation lengthens the hold, also after a fall | A stall confirms itself, so work kept 0.09 of the link |
| Holds of up to 60 s after a fall | 4 of 300 seeds stayed under 0.4 after the stall, one at 0.06 |
| A trial follows the mean of two steps | Slower to climb, so more often ended by chance: 0.08 at worst |
| Longer steps on slow links | They helped until the trial's gain could grow, and then no more |
| Work may stop altogether in a burst of the clients', and keeps its quarter over half a second | The p99 at 60% fell by 4 ms |
| A debt is repriced when the rate changes | Within the noise |

A link with a burst allowance cannot be told from a faster one until the allowance is spent. So some trials must hurt, and only their number can be chosen.

## Sharing downloads beside clients

`busy/hot/fifo` had a p99 of 105 ms in one run and 715 in another. The whole system on the simulated clock, given links with one queue, showed the same two kinds of run.
The slow ones made fewer requests to the store: a drain had lowered the store's rate just as a node measured it, so sharing downloads seemed to gain. Copies then crossed the leader's outgoing link, of which clients use 60%.
A node now makes no trial of sharing while its requests wait for the link's rate. Those runs restore 200 MB, and their idle p99 is 12 ms:

| | p99, ms | The restore's share of the rest |
|---|---|---|
| Before, four runs | 83 to 156 | 0.70 to 0.86 |
| The new governor, four | 90 to 195 | 0.79 to 0.85 |
| And no such trial, eight | 85 to 98 | 0.85 to 0.89 |
| And twice the allowance for clients' own bursts, eight | 93 to 120 | 0.85 to 0.92 |

## On overloaded processors

`busy/fifo` at a fifth of its size ran with both governors side by side, twice, on four cores that were too few. The old one took 2.05 and 1.98 floors, and the new one 1.34 and 1.41.
Clients paid for that, probably in processor time: their median was 175 and 242 ms against 50 and 103, and their p99 644 and 891 against 593 and 692. The two were not compared on an idle machine.

Against the fifth release it is no step back for clients. The same row, side by side on four cores:

| | Floors | Median, ms | p99, ms | Failed requests |
|---|---|---|---|---|
| Far too few cores: the release | 2.34 | 3,160 | 16,346 | 5,896 |
| Now | 2.34 | 609 | 2,121 | 0 |
| Calmer, with an idle median of 4 ms: the release | 1.18 | 203 | 465 | 0 |
| Now | 1.26 | 128 | 378 | 0 |

The link's model does not show such a median: with a contested processor, nine clients in ten wait under 25 ms. So there is no marked test for it.

## Requests at the start

`busy` made 3.75 to 4.03 requests for each file, against 2.98. Beside clients, a node asked for 5 ms of its rate at a time for the first 2 s, which is 400 requests whatever the backup's size.
On the simulated clock, with 900 files on three nodes, that gave 4.08 a file, and 3.00 without the rule. With 40 ms it gives 3.07, and the p99 on either kind of link is no worse. `busy` itself then made 3.00.
The rule stays for large files, of which a node would otherwise have asked for 2 s before the first late message.

## Copies beside downloads

In a restore of 36 TB on real machines, two nodes read almost nothing from the store for nine minutes, while copies from peers arrived at 70 MB/s. That was not traced, but one fault fits it.
Copies wait in the budget's queue, and downloads ask when their turn is due. The queue's timer always came first, so under a limit downloads got 1% of the bytes in a test. A node that downloads nothing for 5 s gives late replicas up, which brings more copies.
Downloads now start 10 ms early while copies have had more, and each kind gets half.

## What remains

- **`busy/fifo`.** With 87% of the links in use, a request's median is 26 ms and the slowest of each second 50 to 80, with no trial under way. It crosses three links, each with the queue that the store's uneven answers make.
  Halving that takes four times the requests, or leaves more of the link idle than the row's other goal allows.
- Delay that varies by 100 ms costs a fifth of the link, and in one run of 300 three fifths, for some tens of seconds.
- Without clients, `even` at a fifth took 0.26 s longer than at 92139d9, side by side once: 0.11 s in planning, 0.07 s for 2 MB more on the links, and the rest at the end. In both, the fullest node's 1.4% more bytes cost 0.6 s.
