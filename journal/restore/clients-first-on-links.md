# Counting what clients use of a link

The rules for trials, drains and the start were [changed later](foreign-delay.md).

## The problem

Clients wrote 3 MB/s to one shard over links of 10 MB/s. Once a restore began they got 1.1 MB/s, puts took 4 s, and gets timed out. In `busy/hot`, 4,070 requests failed.

- The only signal was the round trip of a leader's read. A follower, or a leader with only puts, had none.
- The limit was 89% of what background work had got with no limit. Beside nine of its connections that is nearly the whole link, whatever clients want.
- A round trip crosses two links, so a node [could not follow congestion](pacing-from-above.md#why-it-fails-on-links). It filled the link for a second to measure it, and took 7 s to follow a fall.

## The design

| Part | Rule |
|---|---|
| Counting | All bytes of gRPC connections are the clients', in each direction. Background work pays for them, but keeps a quarter |
| Signal | Raft's frames and some requests say when they left. A receiver takes the delay beyond the quickest so far, and tells the sender in its next frame. A step's delay is what nine tenths of the bytes had |
| Capacity | What the link carried, for clients and work together, in steps in which the link and not the rate decided that |
| Rate | From 90% of the capacity up to all but a tenth of the clients' rate. A queue lowers it by 3%, and the next step gives up enough to empty the queue |
| Trials | Every 10 to 60 s the rate grows by 12% a step until the link no longer follows. They are rarer if clients use much of it |
| Start | Beside clients, requests are short for the first 2 s, and steps half as long until there is a limit |

A one-way delay does not include the other node's incoming queue, which is what a restore fills. It still includes the sender's link and both processors. So delay alone can cost only a tenth of the capacity, and one drain.

## What was tried

`busy/hot` has links that share fairly among connections, and `busy/hot/fifo` links with one queue. Cells give the p99 in ms and the restore's share of the rest, from one run on a busy machine.

| Governor | `busy/hot` | `busy/hot/fifo` |
|---|---|---|
| The earlier one | 15,030; failures | |
| Late from 5 ms. Back off by 4% a step, grow ever faster, and halve the rate after three late steps | 385; 0.89 | 77; 0.57 |
| The delay's size sets the drain, the threshold grows with the clients' share, and the rate stays under the capacity | 99; 0.92 | 136; 0.87 |
| The capacity is the mean of up to six steps of a drain; half steps at the start (on a quiet machine) | 93; 0.95 | 105; 0.86 |

- **Probing above the capacity is what hurts on a fair link.** It gives no warning until its burst is used up. The clients' one connection then gets an equal share, work takes up what they no longer pay for, and their delay grows by 50 ms a step.
- **A fixed threshold of 5 ms** was below the delay that clients' own 20 kB values cause each other. Work drained queues that were not its own.
- **Trials only when the rate is stuck at its least** left a gap: with one step in five to ten late by chance, the rate neither grew nor stuck. Hence the fixed times.
- **Ending a trial on one slow step, and taking that for the capacity,** let noise wear the capacity down. Under constant foreign delay, work got 0.34 of a simulated link in three runs of eight. A trial now never lowers it.
- **Skipping the drain after a trial under foreign delay** gained 2% of the link, and raised the simulated p99 from 27 ms to as much as 78.

Not built: taking the delay from the downloads themselves, whose time depends on their size and on the store; and a window in place of a rate, which needs the store's latency without a queue.

In the simulation of one queue at 5 MB/s, work gets 0.90 of the link. The p99 of a 30 s run is 33 ms, start included, and it is 40 ms from 2 s after the capacity falls to two fifths. Those figures come from one order of simultaneous events, and [other orders are worse](../bugs/link-stays-at-a-low-capacity.md).

One fault came later. **Debts without a bound.** Beside puts of 16 MiB, a link seemed full at its least rate, and one large piece of a backup then slept for minutes, in which the governor saw no step. Work now waits half a second at most.

## What remains

- `busy` takes 1% longer than before. The short requests of the first 2 s are the suspect; that was not tested.
- On a link with one queue, answers from the store arrive with 13 ms of jitter, so a queue of about that is the price of using 90%. A put crosses three such links. `busy/fifo` therefore misses its goal, and `busy/hot/fifo` one of its two. Shorter requests would help by their square root, and cost the store as many more.
- On a link that shares fairly, a client that is not the Go client gives its leader no signal, and nor do large replies. Its bytes are still counted once there is a limit.
