# A thousand nodes on one machine

`thousand` misses its goal of 1.35 x the floor of 91 s. It has not finished at full size within the time that we gave it.

## Runs

| Nodes | Machine | Result |
|---|---|---|
| 100 | Shared, load 140 to 350 | 1.15 and 1.10 x the floor, no moves. Cluster 2.2 to 2.3 cores, lab 0.5 to 0.6 |
| 400 | Shared, load 350 | 1.32 x, with an unplanned change of leader and 12 moves. Cluster 9.1 cores, lab 2.0 |
| 1,000, first | Idle | Stopped at 170 s with 99% of the bytes. 1,911 moves; the rate fell to a third from 100 s on. Slowest status call 5.5 s. Cluster 18.3 cores, lab 4.8 |
| 1,000, second | Idle, but its vCPUs waited 441 s in all for the host's | Stopped at 150 s. 763 moves. It ran at half speed from the start, nodes said that the store had stopped sending, and one status call took 61 s. Cluster 21.8 cores, lab 4.2 |

The smaller runs read every key back. The coordinator was within its goal in all: 0.4 to 0.7 cores and 550 to 740 MB at full size.

## The start of a job starves the leader

In the logs of the 400-node run, the job began at 16.7 s. At 19.9 s both followers had not heard the leader for seconds, and one
took over at 20.6 s. Nodes reached it between 22 and 26 s. Every node starts work in the same instant, and Linux shares the CPU
equally among the 400 sessions, so the leader gets about a tenth of a core just when it has most to do.

That much is the lab's doing. What followed was ours: a new leader gave nodes 4 s to find it and 3 s more before it moved their
work. At 400 nodes the last came just in time. We infer, from the 5.5 s status call and the moves, that at 1,000 they did not; no
logs were kept there. Two rules changed:

- The time to find a new leader goes on for as long as nodes keep arriving at most 2 s apart.
- Each further absent node adds 0.1 s to a job's patience. One dead node is replaced as fast as before, a zone of 50 after 8 s,
  and a leader that has lost touch with everyone waits.

A simulation covers the first. The second full run came after both, and was no better.

## What limits it

A node costs about 2.3 CPU-s for its 18 MB, and the lab's links 0.55 more. For 1,000 nodes that is 2,850 CPU-s, or 89 s of all
32 vCPUs. That equals the floor, so the machine has nothing to spare, and any burst delays the emulator and the leader too. The
nodes' peaks of up to 96 MB each may add memory pressure; we did not measure that.

The cost is in waking up, not in bytes. In the first 45 s a node used 0.62 CPU-s: 34% in Go's scheduler, 19% in requests, 8% in the
loader's scheduler and 5% in TLS handshakes.

**A wrong guess:** that it was the beats and handshakes between partners. Cells of 9 nodes instead of 33 gave 2.29 cores against
2.26 at 100 nodes, so the cells stayed.

Also seen, and left:

- Planning takes 7 to 8 s at full size, because the store gives each connection 50 kB/s and the root, the tables and the files are
  read one after another.
- At 400 nodes, 252 times a node chose to share downloads although its link was the limit, mostly in the starved first seconds.
- Shards at the 1 MiB floor leave a byte skew of 1.05.

Not tried: reserving cores for the coordinators and the emulator, as separate machines would; starting nodes over a few seconds;
and a slower tick in the loader on slow links.
