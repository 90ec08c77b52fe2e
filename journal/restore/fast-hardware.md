# CPU on fast hardware: restores over HTTPS, verify and export

## The problem

With fast links and disks the processor decides. The goals were shares of the fifth release's CPU: 0.8 for a restore, 0.43 for `verify`, 0.5 for `export`
and 0.67 for `import`. [Performance](../testing/every-row.md#fast-hardware) has the results. **Only `import`'s is met.**

Figures are CPU-s per GB: of each replica's stored bytes for generated data, and of keys and values for real data. That is Debian's `Packages` and a machine's file paths, repeated to
7.9 million pairs and 1.47 GB, which store as 0.3 GB. Three nodes and the store shared four vCPUs of an EPYC, at a load average of 60 to 230. **One build's runs differ by up to 40%**,
so most single changes could be seen only in a profile.

## Where a restore's time goes

One profile each, on ext4. "Least" is what the step takes alone, or on the one replica in three that needs it.

| Step | 32 MB files: before | After | 400 kB files: before | Least |
|---|---|---|---|---|
| Sockets, and the copies around TLS | 0.63 | 0.40 | 0.41 | 0.2 |
| AES-GCM | 0.35 | 0.32 | 0.27 | 0.3, in the standard library |
| SHA-256 | 0.43 | 0.36 | 0.26 | 0.19 |
| Fingerprints and XXH3 | 0.12 | 0.15 | 0.14 | 0.12 |
| Writing | 0.47 | 0.24 | 0.88 | 0.23, or 0.41 through the page cache |
| Reading back | 0.61 | 0.56 | 0.56 | 0.5 |
| Requests, footers, the collector and the scheduler | 0.6 | 0.5 | 1.2 | |
| **Sum** | **3.2** | **2.6** | **3.7** | **1.5 to 1.7** |

## What was changed

Each row adds to the one above. Cells are two runs: the profile's samples over those of decrypting, decompressing and hashing pairs, which are fixed work, and so cancel some of the machine's drift.

| Build | 32 MB files | 400 kB files | Real data |
|---|---|---|---|
| The fifth release | 5.32, 5.06 | 7.99, 7.68 | 4.48, 4.02 |
| Before this work | 5.22, 4.99 | 7.88, 7.04 | 4.46, 4.22 |
| A socket's backlog is read 256 KiB at a time | 4.77, 5.05 | 7.46, 7.70 | 4.57, 4.50 |
| Writes are aligned and their blocks allocated first; followers write past the cache from 2 MiB | 4.88, 5.03 | 6.91, 7.58 | 3.90, 3.94 |
| Fingerprints are asked for beyond the started shards, and may be waited for 2 s; writes go past the cache again after a trial of sharing | 4.56, 5.08 | 6.28, 7.15 | 4.07, 4.44 |
| A fast disk takes chunks of up to 4 MiB | 4.89, 4.60 | 6.99, 7.20 | 3.86, 4.07 |
| The leader uses its partner's fingerprints; the heap may grow further | 4.84, 5.03 | 6.83, 7.57 | 3.92, 4.20 |

Together that is 5 to 10%, and no one row stands clear of the noise. The larger reads took the sockets' system calls from 0.50 to 0.26 in profiles of large files. A small program gave the cost of each way to write, with its flush:

| Writes of 16 MiB files, 24 of each in turn | Plain | After `fallocate` |
|---|---|---|
| 128 KiB, not aligned, as small files were | 0.80 | 0.60 |
| 128 KiB, aligned | 0.55 | 0.41 |
| The same, flushed each 4 MiB and not each 1 MiB | | **0.34** |
| Direct, 512 KiB, as they were | 0.26 | 0.23 |
| Direct, 1 MiB | 0.15 | **0.16** |

In RAM none of that helps, and `fallocate` cost about a seventh more in one profile, so it is left out there. The price of the lower limit for direct writes was a pack file, and its sync, for each backup file from 2 MiB.

**That limit is 16 MiB again.** No row had files between the two sizes on a disk that limits operations. The new `disk/middle` has, and these are its floors, with the builds side by side on four busy cores:

| `--scale` | The fifth release | From 2 MiB | From 16 MiB |
|---|---|---|---|
| 0.4 | 1.049 | 1.139 | |
| 0.3 | 1.070 | 1.157 | 1.055 |
| 0.4 | 1.026 | | 1.022 |

By the first table that costs about 0.2 CPU-s/GB on a replica that would have written such files directly. The one run with both builds showed none.
With that change, one run each at 0.4 gave 1.013 for `disk/large` (the release 1.037), 1.043 for `disk/many` (1.041) and 1.051 for `disk/iops` (1.055).

**A node's peak memory is higher.** `memory/base` gave 105 and 145 MB against the release's 84 and 85, `memory/slow-disk` 100 against 80, and `memory/large` at a quarter of its size 114 against 88. A coordinator has 8 to 26 MB more too, which was not traced.
The rest is probably the room for garbage that a fast restore allows, which is at most 64 MB and a 64th of the process's memory.

**Either of the first two replicas now pays for the SHA-256.** A node's profile in the run of 36 TB had it at nine times the fingerprints' cost, as if four fifths of the first pass were hashed.
Our explanation is drift: over minutes nodes get far more than a few shards apart, and a follower that is ahead of its leader has nobody to ask. So the first follower takes fingerprints too, and a fast leader asks it.
A restore of five seconds has no drift, and shows no gain. **It has not run on many machines.**

## What stands in the way

- A restore of five seconds is mostly start and end. In one trace, 11 of a node's 32 follower shards were hashed in full, all at the start or end of a pass, where the rate is unknown or files come in pieces.
- Trials of sharing copied from 1% to 26% of the bytes between nodes, since a request that waits for a core looks like one that waits for the store. Counting busy cores as a local limit
  took that from 0.46, 1.21, 0.48 and 0.03 GB to 0.79, 0.04, 0 and 0. It was not kept: the CPU showed no gain, and it is one more rule.
- A small file costs about 0.4 ms beyond its bytes, spread thinly. Its properties are decoded five or six times, for 0.2 CPU-s/GB in all, and signing and sending its request and reading the answer's head take 0.25.
- The check of a shard's edges still sometimes steps over a neighbour's files while they are ingested: up to 4%.

| Not kept | Why |
|---|---|
| Summing a block from its columns, without Pebble's iterator | Decoding and summing fell from 1.57 and 1.45 to 1.43 and 1.34 on generated data, and from 5.00 and 4.78 to 4.60 and 4.44 per stored GB of real data. That is 1 to 3% of a restore and 7% of `verify`, but the sum would no longer pass through the code that clients read by |
| Laying out 16 pairs and then hashing them; copies of a fixed width | No better than that, or with the iterator 2% |
| `s2.Decode` for Snappy | 0.91 and 0.85, against 0.82 and 0.81 |
| Direct writes of small files | Not built. By the table above they save 0.12, and each file's footer would then be read from the disk |
| Reading back on all cores | With nodes of eight threads on the busy machine, real data took 1.4 to 1.6 s against 1.5 to 2.0, and its paths alone 0.8 to 1.1 against 0.7 to 1.1. The CPU was level. It needs a quiet machine |

Three nodes that each saw 32 cores, in RAM, took 3.1 to 3.5 CPU-s/GB with large files, against the release's 3.3 to 3.5; an earlier series had 3.6 to 3.7 against 3.1 to 3.6. With small files they took 5.0 to 5.8, against 5.4 to 6.0.
Their profiles show no lock, and cost more mainly because writing to RAM does. A restore needs three nodes, so none had the 32 cores to itself.

## Verify

It summed a shard through Pebble's iterator, and then decoded it again past the cache. An attached file with nothing above it is now summed once, from the disk: 9.4 to 4.9 in one pair of runs.
Other files are still summed by the iterator, but their second pass only compares checksums, and decodes a file if one differs. That part was not timed.
At first that [missed a block that had gone bad in the cache](../bugs/verify-passes-a-bad-cached-block.md). Now a file that clients have read since the node started is summed through the cache again.

Of what is left, Zstandard takes 2.1 and the walk 1.1. Comparing each file's XXH3 with the one that its restore kept would take a tenth of that, but no replica would then read its pairs, so it was not built.

## Export

| Change, in order; output to `/dev/null` | Two runs |
|---|---|
| The fifth release | 12.8, 14.5 |
| A page's pairs stay encoded, on the node and in the client; text is copied, checked and escaped in one pass | 9.3, 10.8 |
| The encoded pairs are sent without a copy; buffers of lines are used again; large reads of the socket | 8.5, 9.0 |

Output to a file was also written 4 KiB at a time, which only a pipe needs. The rest is flat: Pebble's iterator 1.3, Zstandard 0.8, gRPC, TLS and sockets 2.4 on both sides, JSON 0.8,
decoding pages 0.6, and the collectors and schedulers 1.3. Gathering TLS records into larger writes might save 0.4, but nodes judge slow readers by the progress of those writes.

## Import

Nothing was changed. MinLZ for the temporary runs took 1.46 to compress, against S2's 1.37.
