# Slow members, and copies of busy shards

## The problem

Four faults had one cause: a member was either present or absent, and nothing measured how late it was.

| Fault | Seen |
|---|---|
| A follower's link carries 2 MB/s, and clients write 6 | The median put took 1.4 s, against 4 ms with that follower dead. Each late answer decided one entry, which restarted the 50 ms wait for the last member |
| The same follower, once it had fallen behind within the log | `node maintain` called the other follower safe to stop. The table then took no write for 55 s, and 120 requests failed |
| Three of nine nodes are frozen 80% of the time | They were never named, and kept leading. They finished every order, only late |
| A shard of 260 MB is rewritten at 14 MB/s under a repair limit of 10 | It was copied six times in 156 s, and the drain never ended. The log kept 256 MiB, so the entries after each snapshot were gone when it arrived |

## When to stop waiting for the last member

Going on without a member takes a round to the witnesses, and so a dozen syncs. The goal was a p99 within twice that with the member dead. Only the last option was built.

| Option | Why not |
|---|---|
| Time the 50 ms from the oldest undecided promise | It ends the first fault. But a member that is always 30 ms late still costs 30 ms a write, and one that stutters costs 50 ms in every pause, which is 5% of the time |
| Wait only as long as the witnesses would take, each time | It has no state, and is within twice by construction. But every write needs a timer of a millisecond or two, and ordinary jitter sets off the syncs that [the 50 ms were chosen to avoid](one-absent-machine.md) |
| Mark a host after any wait of 50 ms | A busy machine has such hiccups every few seconds, and would use witnesses all the time |
| **Sum what a member costs beyond the witnesses' measured time, and mark its host for 5 s once that is 0.2 s** | A sound member's sum stays at zero, so a sound cluster pays nothing. A steady delay and a long pause both reach it. The first 0.2 s are still paid |

The sum is kept for each group, because one hiccup is seen by hundreds of groups at once. The mark is kept for each host, so that groups which are seldom written gain too.

With puts of 1 MB/s on the simulated clock, the p99 is 4 ms with the follower dead, and 4 ms with it frozen 80% of the time.

## Behind

The same timing says when a member is behind: 2 s late, until it is within 0.5 s. That joins the existing report of lagging members, so maintenance, merges and `status` needed no change.
The leader's own test for a handover or promotion, 256 entries, had allowed 50 MB of large values, and now needs this too. A member that returns, or that a new leader has yet to time, is behind at once if it lacks 1 MiB.

A shard still waits for such a member if another fails, as it would if that one were dead. Slowing the writes would bound the wait, but would make a slow member cost more than a dead one again.

## Stutter

The coordinator could time the gaps between a node's reports. But they come every 0.4 s, which hides shorter pauses, and a busy coordinator or a full link makes the same gaps.
So the node reports how late it was for those timers, as the mean of the last 16 without the worst, and is judged like a slow disk.
On nine real processes, three were frozen for 0.8 s of each second, and then for 0.2 s of each quarter. They lost their leads within 8 and 12 s, and were named within 17.

## Copies

A copy of S bytes at a rate R needs a log of S x W / R under writes of W. Something must give: the log, the limit or the writes.

- **Keep the log from the snapshot's index on.** This is the first rule, up to 2 GiB and the logs' share of the disk. By itself it ends the drain above in 31 s, with one copy.
- **Let the receiver store the log meanwhile.** It needs the same room on another disk, and a learner that takes entries with no snapshot under them.
- **Lift the limit for a second copy.** Alone, it would waste a copy and break the limit for any busy shard. It is the second rule, for small disks.
- **Slow the writes.** Only this ends a copy to a node whose link carries less than the shard is written. But that node could not follow afterwards either, so `status` names the copy instead.

A sound receiver was also called failing when its sender's link was full of clients' requests. A copy to or from a node that serves many now has eight times as long.

## Left open

Behind a leader whose syncs take 2 s, writes on the simulated clock take 2 to 4 s each for 8 s. Counting the late test write itself as debt would save about 2 s of that, but would move every lead after one slow sync.
A leader that stepped aside by itself would be handed the lead back until the catalog had caught up.
