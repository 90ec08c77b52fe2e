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

## Next steps

1. Drop the data database's write-ahead log, which repeats Raft's. That saves three of the remaining 7.6 writes, but a checkpoint must then wait for a flush, and the notes that expose a rolled-back disk rest on that log.
2. Use Zstandard only in the last level. Before level 0 was compacted later, it took 23% of a load's CPU and Snappy 14%. It also took 20% of the CPU of large puts, whose values did not compress.
3. Read one shard in several ranges at once. Pages of a range are still fetched one after another, so 500 MB/s needs the node to offer split keys. `export` also reads a table that began empty as one range, and `scan` every table.
4. Let the block cache pass a 32nd of the data where memory is ample. Reading blocks was 23% of the CPU of Zipf gets.
5. Measure on an idle machine, with 1 GB and six cores. Run `lab soak` and `dense/slow`, whose memory may now level off later.
