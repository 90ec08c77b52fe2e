# Link caps for the benchmarks

## The problem

A benchmark's floor means something only if each node's link really is capped: every byte, to the store,
peers and clients alike, and by something that the node cannot see or bargain with. The same links have to
be cut for fault tests. All this must work for 1,000 processes on one machine, for an ordinary user, with
20,000 descriptors per process.

## Options

| Option | Verdict |
|---|---|
| A rate limiter in the node's dialer | Not built. It is inside the code under test. |
| A network namespace and `tc` per process | Not built. The most faithful, but it needs privileges that CI and a laptop may not give. |
| One proxy process with a fair queue per link | Not built. A proxied connection takes two descriptors; 1,000 nodes with 16 partners each need 32,000 before any store traffic. |
| Each link owned by one of several proxy processes | Not built. A byte is charged to two links, so it would cross two proxies: twice the descriptors and copies. |
| Buckets in shared memory, any number of identical proxies | Chosen. |

A bucket is a few atomic integers in a mapped file. Proxies listen on the same addresses with
`SO_REUSEPORT`, and the kernel deals connections among them. Each process has its own 127.x.y.z address and
dials from it, which tells the proxy whom to charge. The emulator charges its own connections with no proxy
in between, since most bytes come from it.

## Fairness without a queue

Shared memory rules out a heap of waiters. The plain lock-free bucket is one clock that each chunk pushes
forward, and then sleeps until. That is first come, first served: a heartbeat waits behind one chunk of
every bulk connection. A benchmark of client latency would then measure the lab.

So a bucket has two clocks. The first hands out turns as before, but a chunk may leave early, once an equal
share of the link would have carried it: its size times the number of waiting chunks, over the rate. That is
when ideal fair queueing would finish it. The second clock is a strict token bucket that everything passes,
so overtaking cannot beat the cap. The first allows 70 ms of burst and the second 100 ms, and the difference
is the room in which small messages pass.

Measured with a throwaway program on a shared 32-core machine under other load, one run each, for 8 s. Every
host pulls bulk from other hosts through the proxies, so all links are full both ways, while one connection
echoes 200 bytes. CPU includes the senders and receivers.

| Hosts x connections | Cap | Queue | Share of the cap received: least, mean, most | Echo p50, p99 | Cores |
|---|---|---|---|---|---|
| 30 x 32 | 5 MB/s | first come, first served | 0.999, 1.000, 1.000 | 250 ms, 259 ms | 1.0 |
| 30 x 32 | 5 MB/s | two clocks | 0.996, 0.999, 1.001 | 3.4 ms, 4.8 ms | 1.0 |
| 30 x 32 | 20 MB/s | two clocks | 0.996, 1.000, 1.001 | 1.3 ms, 3.3 ms | 1.7 |
| 150 x 16 | 2 MB/s | two clocks | 0.990, 1.000, 1.001 | 4.7 ms, 9.5 ms | 3.8 |
| 1,000 x 4 | 0.2 MB/s | two clocks | 0.942, 1.000, 1.006 | 11 ms, 18 ms | 4.2 |

CPU follows chunks, not bytes. A chunk is 4 ms of the slowest link on its path, from 4 to 64 KiB; the lower
bound is what keeps 1,000 slow links affordable.

With the real cluster of `thousand`, 16 relay processes carried the links and the store on 3.4 cores. The
fullest held 5,703 descriptors, sampled every 12 s, so one process could not have done it.

## What it gets wrong

- TCP and IP headers are free, and there is no delay, loss or congestion control.
- Fair queueing is kinder to small messages than a switch with one deep queue. Client latency under `busy`
  is that of a network with per-flow queues, as with Linux's fq_codel.
- Bytes wait uncharged in the sender's socket and the proxy's. The proxy's buffers are 64 KiB; the node's
  own cannot be set from outside.
- A connection to a dead process is accepted by its proxy and then closed, not refused.
- Across a partition, the handshake with the proxy still succeeds, and then nothing moves.

## The backup as one file

The emulator serves a benchmark's backup from one file and an index, so 1.1 million files need two inodes
and no syncs, and every relay process shares one copy in the page cache. Making files from the seed on each
request would have put the SST writer's CPU inside the timed run.
