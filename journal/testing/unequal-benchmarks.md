# Benchmarks for machines that differ, and disks that queue

At 773a026 every capped benchmark was within 1.11 of its floor, yet real machines gave 1.40 with six nodes at half speed, and clients
waited for seconds behind a restore on capped disks. The lab had only equal links, fair queues and fast disks. These rows add what was missing.

## Choices

**Disks are capped in the kernel.** The lab already had a cap inside the process (`lab serve --disk-rate`). It charges each write as it is made, so
nothing ever queues in the page cache and a log's sync costs nothing: it cannot show the fault. A loop device for each node has one real queue.
Its caps are in the root cgroup, for that device only. In cgroup v1, a cap on the node's own cgroup misses the kernel's writeback and the
journal, so a program that left its writes in the page cache could beat the floor. We did not measure that leak. With the root's caps, the volumes
of `disk/large` carried 3.02 copies in 1.06 floors. The price is that a cap outlives a lab that is killed, and would slow whoever next gets
that loop device. So a small shell process owns each volume, and removes cap and mount when its input closes.

**A queue is a delay on top of the existing bucket.** A token bucket with 100 ms of burst admits the same bytes as a 100 ms queue, and the
part of the burst in use is that queue's backlog. So `busy/fifo` delivers each chunk that much later, and the caps stay as tested. Simply
turning off the overtaking of small messages would not do: each connection has only one chunk of 1 to 4 ms at the link, so the queue would stay short.

**The floor is found by bisection:** the least time in which the links, each with its caps over time, take three copies with no node above 1.25 times the mean.
It gives the old rows the floors that they had. In `throttle-burst` it counts the 4 s in which the store refuses everything. A restore that had fetched one
copy ahead could keep the links busy with peer copies meanwhile, so 40 s is the strict bound, and 44 s is the one that asks only for a quick recovery.

**Elections are counted by their cause.** 773a026 neither logs nor counts elections, and a change of leader may be the balancer's. `peers_suspected`
counts the times that a node logged a peer as not live.

## 773a026 on the new rows

One run each, on otherwise idle machines of eight cores, except for those marked *, which shared 32 busy cores.

| Row | Over the floor | Also | On real machines |
|---|---|---|---|
| `even` | 1.02 | | 1.02 |
| `unequal/half`, `/spread` | 1.82, 1.27 | Time left wrong by 88% and 56% | 1.40, at 0.5 |
| `unequal/sweep`: one at 0.5, six at 0.2, six at 0.7 | 1.05, 1.04, 1.20 | Six links at 0.7 take longer than six at 0.2: 51.4 s and 49.8 s | |
| `brownout` | 1.08 | 3.01 copies; 10 nodes named | |
| `order/even`, `/half` | 1.02, 1.78 | `order_ratio` 1.26 and 1.97 | |
| `throttle-burst` | 1.31 | Full rate after 12.3 s | |
| `thin-path/zone` | 3.45 | | 3.8 |
| `thin-path/node` | Refused after 30 s | | |
| `disk/large`, `/many`, `/iops` | 1.06, 1.09, 1.28 | `order_ratio` 1.97 in the first; one node named in the last | 1.17, 1.21, 1.31 |
| `disk/busy/restore` | 1.15 | Median 8.9 s, p99 15 s, 5,622 errors | Median 2 to 15 s, and errors |
| `disk/busy/repair`, `/backup`*, `/verify` | 2.03, 1.70, 1.07 | p99 2,789, 149 and 156 ms; about 10 ms when idle | |
| `busy/fifo`, at `--scale 0.2` | 1.65 | p99 238 ms; 6 ms when idle. `busy` gives 1.03 and 9 ms | p99 50 ms |
| `repair`* | 1.05 | | 3.7 |

The lab now shows the same faults as real machines, with two exceptions. Without clients, its disks cost less than theirs. And `repair` does
not show the 3.7: its links of 5 MB/s are far below what one node can copy. On an eight-core machine with all 24 GB on one disk, the same
repair had not ended after about two minutes, and nodes had lost touch with each other 668 times. `disk/busy/repair` is the row that shows a gap.

## Mistakes

- The first runs dropped only `.sst` files from the page cache, but restored data is in packs. `verify` came out at 0.72 of its floor, which gave it away, and the "cold"
  gets had read 0.02 copies from the disks. They now read 0.5. Two runs of `disk/busy/restore` before the fix gave 1.21* and 1.48, with medians of 5.5 and 4.5 s.
- At full scale, `busy` and `busy/fifo` kept eight cores over 80% busy and gave 1.28 and 1.55, which measure the machine. Check `machine_busy_share`.
- With only 16 GB in `/dev/shm`, the volumes' blocks ran out, and nodes failed as on broken disks.
