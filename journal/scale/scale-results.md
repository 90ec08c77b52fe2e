# The large benchmarks

What `many-tables`, `tallowmere`, `takeover`, `many-shards` and `thousand` gave, and what is still missed. The bottlenecks
have entries of their own: [false-slow-nodes.md](../restore/false-slow-nodes.md), [listing-files.md](listing-files.md),
[census-and-the-lock.md](census-and-the-lock.md) and [thousand-nodes.md](thousand-nodes.md).

## Method

`longshore lab bench ROW --json`, at full size, on an otherwise idle 32-vCPU EPYC VM with 125 GB. **Each figure is one
run.** There were two rounds, before and after the changes to listing and to patience. Every key was read back unless the
table says otherwise. Runs with `--scale` were made on a shared machine whose load average was 100 to 400, so their times
are pessimistic, and they were used mainly for profiles.

## Results

| Row | First round | Second round | Goal |
|---|---|---|---|
| `many-tables/2000` | | 1.4 to 1.6 s (three runs); 36 catalog bytes a table | |
| `many-tables/10000` | | 1.8 s; 36 bytes | |
| `many-tables/64000` | 3.1 s; 72 bytes | 4.6 s; 72 bytes | 20 s: met. Bytes within 1.25 x the size before: **missed** |
| `many-tables/1000000` | 42.9 s; 70 bytes; coordinator 1,049 MB, node 899 MB | | 5 min and 2 GB: met |
| One table out of that million, into that cluster | 0.7 s | | 3 s: met |
| `tallowmere` | 1.11 x floor; node 188 MB | 1.10 x floor; node 195 MB | 1.25 x and 256 MB: met |
| Its coordinator | 1,430 MB | 486 MB | 1 GB: met in the second round |
| Its slowest status call | 1.40 s | 0.77 s | 0.1 s: **missed** |
| A node restarted after it, until it serves what it led | 0.5 s | 0.4 s | 10 s: met |
| `many-shards` | 74 s; an idle node 0.8% of a core; failover 3.7 s; coordinator 978 MB | | 90 s, 1% and 5 s: met |
| `thousand` | Unfinished at 170 s | Unfinished at 150 s | 122 s: missed then, and [met since](thousand-nodes.md) in 104 s |

`tallowmere` was not run against the `classic` policy at full size. In `many-shards` the machine's CPU was the limit: the
cluster used 24 cores, or 4.2 ms for each replica.

At full size, `takeover` finished its job, but a time limit of ours cut off the read-back, so it gave no verified figure.
Its progress lines had 2.67 GB at 54 s, the kill (then at 50%), an answer from the new leader at 57 s, and 3.12 GB at 63 s. That is 50 MB/s
across the takeover against 53 before it.

At a fifth of the size, on the shared machine, `takeover` passed its checks: the job was seen to advance again 2.4 s after the kill,
and the small job beside it took 1.2 s. The whole took 1.14 x the floor, against 1.06 for `tallowmere` at that scale. That is 8 s
more, from single runs with different seeds and loads, so it does not prove that a takeover costs under 5 s in all.

## The misses

**Catalog bytes per table** doubled once, between 10,000 and 64,000 tables. The catalog wrote its first checkpoint when its log
passed 1 MiB, and from then on checkpoints cost about as much as the log. We first left this, seeing only one way out: to checkpoint
small catalogs too, which meets the goal by making them worse. The better way was to ask what those checkpoints bought. A restore's log
is nearly all live records, so a restart reads it as fast as a checkpoint of it. A checkpoint now waits until the log is twice the
state, and the figures are 36, 36 and 38 bytes at 2,000, 10,000 and 64,000 tables. The log is held flat by a test in
`test/simulation`, as are commands and visits per shard, and allocations per heartbeat, status call and tick. That test
would not notice a scan that allocates nothing.

**The slowest status call** is the worst of about 1,200, and includes the scheduling of the benchmark's own process on a machine
that also runs 153 others. A call's work does not depend on tables or shards. We suspected the lock, at the start of the job when every node lists
its shards. **That was wrong.** In a full run with timers in the coordinator, on a machine at load 120, only five holds of the lock
by the loop or a report passed 15 ms, and the longest was 29 ms. About 110 calls took over 30 ms, up to 262 ms, all through the run, and
nearly all of that time was the ReadIndex round that proves the leader still leads. It needs a follower to get a CPU too.

Skipping that proof for a running job would remove the wait. We did not: a deposed leader that wakes could then say `running` of a
job that a client has already seen succeed.

**A takeover at full size**, once, at load 140, with every key read back: the job had 3.25 GB at 64 s, just before the kill, and
3.63 GB at 71 s. That is 54 MB/s against 55 before, as downloads go on without a leader. The new one answered after 2.7 s, and the
whole run took 121.9 s, within the range of those with no kill.

## Looked at and left

- **Submits are serialised** while a plan is written, because a job claims its names as one. For a million tables that took
  4.6 s, which is how long a second job can wait. Reading the manifest happens outside that lock.
- **Reading a million tables back** costs two look-ups each, one by the client and one by the node. Generating the backup,
  reading it back and verifying every replica took under two minutes together, so no batched look-up was built.
- **A node's memory** is about 1.5 KB of live heap for each attached file, nearly all of it Pebble's.
- **The engine's janitor** listed every file every 2 s during a load, which was 3.5% of a node's CPU at 250,000 files and grows
  with the square. It now rests 20 times as long as such a pass took. The gain was not measured.
- **Shards that may never split** were still measured by their leaders: 7% of a node's CPU in `many-shards`. They no longer are.
