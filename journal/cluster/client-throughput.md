# Loads, gets, puts and exports

A comparison with etcd found that a load wrote each byte 19 times, or 12 with the bulk writer, and that `export` and `scan` fetched and encoded pages in turn.
`lab compare` repeats it. That calls etcd with hand-encoded messages, so the product does not link etcd's client.

## Rooflines

Measured CPU for each GB: Zstandard 3.0-4.6 s to pack and 0.8-1.1 to unpack, TLS 1.3-1.5 for both ends, synced writing 0.6-1.1.
A load into three replicas thus needs about 21 s for each GB, which is 285 MB/s on six cores. Large puts need 9 s, and an export 2.6.
Two write-ahead logs on three nodes write each byte six times, before any table.

## What each change gains

Each row adds to the one above. Each is one run of `lab compare Packages --bytes 250MB --duration 2s`, on four cores that fault tests also used.
The last row had them more to itself, which flatters its CPU. Bytes written are the steadiest figure. CPU is the servers'.

| | Load: CPU, s | Written, MB | 120 puts of 1 MiB: CPU, s | Written, MB | A get, µs of CPU | Largest node, MB |
|---|---|---|---|---|---|---|
| Before | 33.5 | 2,873 | 11.0 | 2,123 | 205 | 276 |
| Memtables of 32 MiB, not 8 and 4 | 26.3 | 2,351 | 9.3 | 1,641 | 155 | 461 |
| Logs trimmed every 4 MiB, not 64 | 22.1 | 2,006 | 8.6 | 1,271 | 195 | 446 |
| Up to 64 MiB of garbage while clients call | 20.8 | 2,001 | 7.5 | 1,241 | 150 | 443 |
| Level 0 compacted half as often, and goroutines reused for calls | 15.2 | 1,894 | 5.7 | 1,214 | 115 | 434 |

The last two changes were not measured apart. Growing stacks was 13% of the CPU of gets before them.
Encoding pages while the next are read took `export` from 36 to 86 MB/s in those runs, and `scan` from 63 to 97.

All changes together, in three alternating runs with no fault tests beside them (two for etcd):

| | Load, MB/s | Puts of 1 MiB a second | YCSB A | YCSB C | `export`, MB/s | `scan` |
|---|---|---|---|---|---|---|
| Before | 26-29 | 33-36 | 6,900-7,700 | 12,800-13,600 | 60-65 | 75-94 |
| After | 56-58 | 63-71 | 10,600-12,600 | 15,700-18,300 | 123-129 | 125-141 |
| etcd | 32-33 | 73-77 | 4,900 | 4,700-4,800 | | |

## Choices

- Memtables stop at 32 MiB, since 64 took a node to 500 MB and more, and `lab chaos` allows 512 MiB. Coordinators keep small ones.
- A fixed ballast would raise a restore's memory too. So the heap gets its room only while clients' pairs pass through it.
- The disk's reserve must have room to flush the memtables, and Pebble takes them out of the block cache. Both grow only with the bytes written, since a thousand idle nodes on one machine would otherwise reserve 100 GB.
- Only the part that `export` is printing encodes in the background. The others already overlap, and their exact sizes keep its memory bounded.

## Reading one shard in parallel

On six idle cores with 1 GB, `export` and `scan` had the worst gap. Each page's request needs the key at which the page before it ended, so reading, sending and decoding took turns.

| Option | Outcome |
|---|---|
| The node warms its cache for the next page | Not built. By the profile it takes 1.5 s out of a serial 5 s for each GB |
| The node sends the next key before the pairs | Not built. Its own reading, 2.4 s for each GB, would stay serial |
| The client guesses keys between those that it has seen | Not built. It fails on uneven keys |
| A separate call for split keys | Not built. `export` cannot tell which tables have grown, so it would cost every table a call |
| **A page brings keys from the tables' indexes, if asked** | Chosen. Only a scan that outlasts its first page asks, and only if that came quickly. Wrong estimates cost time and never an answer, since any ascending keys cover the range |

Three alternating runs of `lab compare Packages` on those cores, in MB/s:

| | `export` | `scan` |
|---|---|---|
| Before | 166, 170, 134 | 167, 153, 132 |
| Parallel parts, and escapes found eight bytes at a time | 438, 297, 332 | 515, 359, 348 |

Those two changes were not timed apart. By itself, encoding a GB as JSON took 3.2-3.7 s of CPU before, 2.2-2.5 s with the faster search, and 1.2-1.4 s once escapes were counted only
when a buffer runs out. That last change came after the runs above. On restored shards of 4 and 256 MiB, before and after writes, the old and new commands printed the same bytes.

Large puts were slower in all three later runs (85-103 a second against 105-120), though their path had not changed. Three more pairs of runs, on four busy cores, did not repeat that: 23-29 s of CPU against 23-36.

## The goals that are missed

CPU limits all of them. The shares are from `perf record` of all processes on four busy cores, where a load cost about as much CPU as on the idle machine.

| Goal | CPU that six cores allow | Roofline | Measured | Where it goes |
|---|---|---|---|---|
| Load, 150 MB/s | 40 s for each GB | 21 | 41-54, and 3 in the client | Flushes 23%, mostly Snappy; copying and clearing memory 19%; system calls 15%; memtable inserts 8%; collection 6% |
| Puts of 1 MiB, about 200 a second | 29 s for each GB | 9 | 43-61 | Copying and clearing memory 27%, spread over about twenty places; system calls 20%, as each byte is written 10 times; flushes 14% |
| YCSB A, about 13,400 a second | 450 µs a call | Not computed | 305-370 µs in the servers, and the client has the remaining two cores | Not profiled. In YCSB C the client takes 38%, and the engine 20% |
| `export` and `scan`, 500 MB/s | 12 s for each GB | 2.6 | 13 before the last change | The node's read 2.9, half of it Snappy; JSON 3.0; system calls 2.1; decoding replies 1.2 |

- MinLZ in place of Snappy, for flushes and the log, was tried with `Levels[0].Compression = sstable.FastestCompression`. Compressing a load took 10.0 s with either, so it was dropped.
- Dropping the data database's write-ahead log was expected to be the next large gain. It would save three of 7.8 writes, but both logs together take under a tenth of a load's CPU.
  A checkpoint would also have to wait for a flush, and the notes that expose a rolled-back disk rest on that log.
- Flushing without compression would save 17%. It was not tried: a sorted load's files move down the levels without being rewritten, so they would stay uncompressed.

## Next steps

1. Decode frames, envelopes, Raft messages and commands without copying their bytes. Each now makes a copy on every follower.
2. Let the block cache pass a 32nd of the data where memory is ample. Reading blocks takes 12% of all the CPU of Zipf gets.
3. Reuse the buffers of pages, in the node and in the client.
4. Run `lab soak` and `dense/slow`, whose memory may level off later with large memtables.

## Sorted loads

A load of 2.9 million sorted pairs (0.63 GB) into three nodes in RAM spent 18% of the nodes' CPU on inserts into memtables, since a `Writer` dealt neighbouring keys to eight lanes. Figures are CPU-s of the nodes and the client, from a machine so busy that one build's runs differ by a quarter.

| Change | Runs, in turns |
|---|---|
| None | 58, 60, 48 |
| Ascending keys go in whole chunks | 48, 53, 44 |
| Also, Pebble's batches of bulk writes are used again, which were a quarter of all allocation | 45, 51, 50: within the noise |
| Also, flushes use Pebble's fastest compression; not kept | 53, 48 against 53, 50 |

That is about 77 CPU-s/GB, for a goal of 50. Compression at flushes is 10% of the nodes' time, and a follower still copies each entry five times before it applies it.
