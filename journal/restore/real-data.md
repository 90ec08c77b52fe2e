# Fewer bytes and less CPU on real data

On healthy machines a restore was within a few percent of its floor, so only a lower floor could make it faster. All earlier figures used synthetic pairs over plain HTTP.
These use three inputs made from Debian 12, described in [the manual](../testing/every-row.md#real-data): small pairs, JSON rows and source files (blobs).

## Level and block size

One thread wrote up to 64 MB of each set with Pebble's writer and cgo, and sought random keys with no cache. The machine was busy, so times are good to about 30%. Each cell gives small, rows, blobs.

| Setting | Stored, % | Write, CPU-s per logical GB | Get, µs |
|---|---|---|---|
| Snappy, 16 KiB, a filter (the first release) | 100, 100, 100 | 6.4, 11.0, 5.1 | 22, 32, 73 |
| Zstandard 1, 16 KiB | 65, 72, 73 | 7.2, 10.0, 6.3 | 27, 24, 58 |
| Zstandard 1, 32 KiB | 64, 67, 72 | 6.7, 8.6, 6.7 | 59, 46, 68 |
| Zstandard 3, 16 KiB | 64, 71, 70 | 7.7, 11.5, 8.1 | 27, 30, 52 |
| **Zstandard 3, 32 KiB** | 62, 65, 68 | 5.8, 9.6, 6.5 | 37, 38, 68 |
| Zstandard 3, 64 KiB | 60, 62, 65 | 4.6, 8.4, 7.2 | 75, 103, 112 |
| Zstandard 7, 32 KiB | 59, 62, 61 | 11.2, 20.2, 21.3 | 64, 41, 58 |

Level 3 with 32 KiB is the cheapest setting that stores about two thirds of all three. Larger blocks save 3 points for twice the time per get, and level 7 saves 3 to 6 for two to three times the CPU.
Compactions below level 0 use the same settings, so a rewrite changes restored data's size by under 2%. Flushes keep snappy.
The lab's generator keeps the first release's settings, so that its synthetic rows still move the same bytes.

## Zstandard without cgo

Without cgo, Pebble 2.1.7 makes a decoder for every block. It also makes an encoder for every core for every file, and uses them in turn, which we had not expected: the chosen setting then cost 13, 27 and 24 CPU-s per GB to write,
and 110 to 175 µs a get. On 32 cores, one file of blobs allocated 590 MB. Pebble has no hook for either.

| Option | `real/uncapped` on rows, CPU-s per logical GB | |
|---|---|---|
| The first release, snappy | 5.3, 5.5, 8.6 | |
| Zstandard, no cgo, Pebble's decoders | 8.1, 9.0, 10.6 | Worse than the release |
| The same, with the read-back decoding blocks itself through pooled decoders | 4.8, 5.2, 6.2 | Kept, for builds without cgo |
| **The same with cgo** | 4.3, 4.4, 4.5 | Kept: Linux releases are now static cgo builds |

The first fix reaches only the read-back. Only cgo also helps gets, scans, compactions and backups, and `go install` already used it wherever there is a C compiler.
Writing the table format ourselves would have fixed the encoder too, at the price of a second implementation of Pebble's footer, index and properties.
Files of under one block use snappy, or each of 64,000 tiny tables would pay for a set of encoders.

## Where the CPU goes

A node's profile in `real/uncapped`, with cgo:

| Share of the CPU | small | rows |
|---|---|---|
| Decompressing, for the read-back | 18% | 28% |
| Walking, ordering and hashing the pairs | 34% | 13% |
| System calls: sockets, writes and reads | 19% | 26% |
| SHA-256 | 9% | 12% |
| TLS decryption | 1% | 9% |

These are the steps that the promises need. Rows miss their goal of 4.0 by a tenth, and blobs theirs of 3.0 by about as much. What is left would need a format change (BLAKE3), or kernel TLS.

- Files of `import` now have 4 to 8 MB, under the 16 MiB from which followers write past the page cache. A limit of 4 MiB gave 4.0, 4.3 and 4.8 against 4.3 to 4.5: no gain that we could show, so it stays.
- In one profile on an overloaded machine, 4% went to the check of a shard's edges before it is attached. Its seek had met a neighbour's files before their ingestion was visible, and stepped over every key.
  A deadline on that seek was written and dropped: Pebble shares the opening of a table among its readers, so the error could reach a client's get and pass for damage.

## Behind a full store

The sets store 1.60, 1.53 and 1.61 times fewer bytes, but restored only 1.27 to 1.57 times faster. These restores last 5 to 12 s, and end 1 to 3 s after their floors. In the run that we followed, the first two seconds
delivered a third of the store's rate, because each replica fetches its own copy until sharing begins. That cost should matter less the longer a restore is, which was not measured. On slow disks, where there is no such start, the gain equals the ratio of the bytes.

## The long run

The first version expired the credentials on a timer, and in a trial no request ever met an expired key: each job reads them afresh, and jobs are short. They now expire after a number of requests, and so during a job.

One run of 61 minutes made 149 rounds with no failed step, while the store refused 3,417 requests as expired. Medians of the second and the last quarter:

| | A node | A coordinator |
|---|---|---|
| Memory, MB | 136, 141 | 72, 77 |
| Descriptors | 49, 49 | 35, 34 |
| Disk, MB | 38, 46 | 3.9, 8.3 |

No step's time rose by more than 2%. The disks pass, the coordinator's only by the allowance of 10 MB, but they are not level yet. A node's MANIFEST gains 50 KB a round, and Pebble starts a new one at 128 MB.
A coordinator's write-ahead logs were still growing towards the 4 MiB at which they are reused. Both have bounds that an hour does not reach. The 5 MB of memory was not looked into.
