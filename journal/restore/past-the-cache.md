# From the store's socket to the disk, on one core

## The problem

On real one-core machines, nodes spent 7 to 9 CPU-s on each GB, and the slowest wrote half of their disks' rate. A profile of 18 of them had **31% of the node in the kernel's clearing of
new pages for the page cache**, and 37% in buffered writes. Such a guest gives free memory back to its host after two seconds, so every new page is a fault in the host.
Only files of 16 MiB or more went past the cache, and these had 420 kB.

A bare writer on those machines took 0.70 to 1.16 CPU-s/GB through the cache, 0.20 to 0.50 if it dropped earlier pages as it went, and 0.07 to 0.25 with direct writes.

The local figures below are from three nodes, each pinned to a core behind a tunnel in user space, with ext4 capped at 55 MiB/s, a store 30 ms away (p99 200) and 13 client requests a second each.
"Starved" gives a node and its tunnel a quota of 0.28 to 0.38 of the core. The busy machine's CPU-s vary by a tenth from run to run.

## What runs now

| Change | Rule | By itself |
|---|---|---|
| Gathering | A replica that is not read back reads whole files straight into slots of 1 MiB, and writes each full slot directly | Writing such a GB takes about 0.3 CPU-s, where it took 1.2. A node's total fell from 6.15 to 5.67, side by side |
| Tails | The last 32 KiB of those files stay in memory until Pebble has opened them | Reads from the disk fell from 3 to 6% of the bytes to 1 to 2% |
| And they outlast the pack's closing by 5 s | A late replica is sealed before Pebble has looked | Real nodes had read 3.5 MB/s in the second pass. Locally, 330 reads a GB became 30 |
| Recycling | A write through the cache first frees as many pages of an earlier pack. The latest keep a 32nd of the memory | Not measured apart. With gathering, clearing pages fell from 18% of all real samples to 1% |
| Read-backs hold no request up | Unless no write has waited for the disk in 10 s | They had held a node to two requests, or 10 to 17 MB/s. With the next row, starved: 1.28 and 1.33 floors to 1.17 and 1.23 |
| The node's own wait for a core is not the link's delay | And requests are cut to 5 ms only while the link's rate holds them | Starved: 2,770 and 2,910 requests a GB to 2,630 and 2,530. The files alone need 2,390 |
| Requests start as writes end | The disk's backlog bounds them even when no write is waiting | The intake had swung between 0 and 170 MB/s for half a second at a time; it now pauses for 0.15 s at most |

On 45 real machines, with the other changes of that time, a node took 5.4 CPU-s/GB where 18 had taken 6.9.

These and the two rules of `opening-window.patch`, against the commit before them, in turn on 32 cores. The first two pairs had a contested host:

| | Before | After |
|---|---|---|
| A whole core: CPU-s/GB | 7.18, 5.38, 4.55 | 4.98, 4.68, 4.04 |
| Starved: floors | 1.56, 1.52, 1.18 | 1.34, 1.22, 1.08 |
| Starved: CPU-s/GB | 5.76, 5.21, 3.94 | 4.54, 4.19, 3.52 |
| Starved: clients' p99 in a typical 5 s, ms | 226, 228, 140 | 300, 208, 184 |
| Peak memory, MB | 162 to 178 | 194 to 207 |
| `disk/iops` at a fifth: floors | 1.15, 1.15, 1.12 | 1.10, 1.15, 1.11 |

**The costs** are 30 MB of memory, and a follower's disk reads if a peer later copies from it. A starved node's clients may wait longer, as the restore now fills its core.
A failed write of a slot fails the pack's sync, so the shard is fetched again. That is rare, since a slot is used only in a file whose blocks are allocated.

## What failed

| Tried | Result |
|---|---|
| Tails of 2 KiB | They cover the footer and the properties, but Pebble reads 32 KiB to open a file for its statistics |
| Gathering, with the link's governor as it was | A false limit cut files into pieces, which are not gathered and are read again to be hashed. One run took 1.47 floors |
| A step's delay is the least of the last ten messages; or the first limit needs 3, 4 or 6 late ones in a row | The link's model failed its p99 of 60 ms at the start, with up to 96 ms |
| No limit while the window is opening, or for 2 s after a write has waited for the disk (`opening-window.patch`) | Starved: no false limit at the start, 9% less CPU and 5% less time. But the p99 of `busy/hot/fifo` went from 197 to 243 ms to 330 to 430, and that of `busy/fifo` from 125 to 147 to 157 to 360 |
| A first limit is withdrawn if the next step has no queue (`first-link-limit.patch`) | The model passes. In five runs side by side on a busy machine, the median p99 of `busy/hot/fifo` was 380 ms, against 296 as built and 341 with the old governor |

## What remains

- **One late message in a job's first 100 ms can still make 2 MB/s the link's capacity,** which takes 2 to 3 s to unlearn. A real queue looks the same at first, and each way of waiting for proof cost clients on real queues.
- On a starved core the disk's governor held 42 to 45 MB/s for three seconds after the processor had time again. Real machines did not show it.
- The rest is flat. Of 5.3 CPU-s/GB on the busy machine, the read-back has 1.05, hashing 0.65, requests 0.75, the scheduler and the runtime's monitor 0.7, writing 0.6, sockets 0.55, attaching 0.4 and clients 0.35.
  Copying from the socket, hashing, writing and reading back need about 2.4 of that.
- Waking for sockets is a twentieth of the context switches, so `SO_RCVLOWAT` was not built. The runtime's monitor makes over a third.
