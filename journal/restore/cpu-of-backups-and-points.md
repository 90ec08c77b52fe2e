# The CPU of backups, points and encryption

## The problem

A full point of untouched files cost 8.7 CPU-s/GB, or 24 with small files (goal 3). A restore of 100 points cost 1.7 times a plain one (goal 1.3),
and an encrypted one 1.17 times (goal 1.05). [Performance](../testing/every-row.md#recovery-points) has the results. Figures here are single runs on four cores of a busy Xeon, most under `perf`.

## The rooflines

Estimated from profiles and from [the earlier table](one-sha-256.md), in CPU-s for each stored GB.

| Work | Needs | Sum |
|---|---|---|
| A plain backup | Read 0.4, check and send 0.9 | 1.3 |
| A full point | That, decoding and hashing every pair 2.3, and the hash list 0.6 | 4.2 |
| Checking a plain file, for each replica | A third of SHA-256 0.29, HighwayHash 0.11 | 0.40 |
| Checking an encrypted one | That, and AES-CTR 0.25 | 0.65 |

So a point cannot meet its goal while it makes hash lists. The goal for 100 points leaves about 1.1 µs for each change on each replica; folding alone took 1.6 in a microbenchmark.

## Untouched files

They were already stored as they are, but only after Pebble's iterator had decoded them, each pair had been hashed twice, and SHA-256 had run once, or twice without TLS.
Now a replica keeps a *summary* in the name by which Pebble knows the file: the SHA-256 and totals that the restore verified, and an XXH3 of the same bytes.
A backup compares that XXH3, which covers every byte, and reads the pairs if it differs. It costs a restore 1% more CPU, and a node 87 bytes for each file.

Two traps. A restore checked only each table's sum, so entries whose errors cancel would have passed into later backups; it now checks each file's totals.
And Pebble keeps a file's name when it cuts the file, so the summary has a hash of its bounds.

| Changes, in order; CPU-s/GB | Small files: point | Plain backup | 32 MB files: point | Plain backup |
|---|---|---|---|---|
| Before | 22.2 | | 11.1 | |
| Summaries, the read-back's decoder for hash lists, reused buffers | 13.9 | 8.1 | | |
| Bundles of two full files, a known SHA-256 in uploads, a large stack for the SDK | 9.9 | 8.2 | 7.6 | 3.0 |

The changes within a row were not timed apart. The second row gained a plain backup of small files nothing that this noise shows, though a profile had SHA-256 at 11% and stack growth at 10%.
Compressing hashes at Zstandard's fastest level, by itself, halves a hash list's encoding, from 43 to 22 µs for 1,500 pairs, at the same size.

**A wrong guess:** that small files cost so much because of the work on each. The point took 31 s where a plain backup took 2.3, and much of its CPU was a cluster that waited. Each bundle of 4 MiB
took over 3 s on the store's slow connections, which narrows the upload window. With smaller bundles it takes 3.3 s.

**Not built:** leaving a hash list until its file first changes. The full point would cost what a plain backup does, but a later point would pay, and would download any file that had been compacted meanwhile.

## Encryption

| Option | Verdict |
|---|---|
| AES-GCM in place of the hash | Not built. Tags change sizes and offsets |
| AES-CTR with VAES | Not built. It needs our own assembly |
| Fingerprints in the manifest, under a key derived from the backup's ([patch](manifest-fingerprints.patch)) | Built in 4da33ae8, then rejected. No replica computed SHA-256, so a restore took 0.89 to 0.94 times a plain one's time, and 0.90 to 0.94 times its CPU |
| **SHA-256, as for a plain file** | Chosen. 1.06 and 1.12 times the time, and 1.11 and 1.08 times the CPU, so **the goal of 1.05 is missed** |

HighwayHash resists forgery only while its key is secret, and every node can derive that key. So whoever held the nodes' key and could write to the store could replace a data file,
and a restore would accept it. The [leader's fingerprints](one-sha-256.md) differ: their key is random, and new for each download. The manifest's field was removed before any release had it.

The chosen design's figures are two runs of `lab bench encrypted --scale 0.25` on four cores of a busy machine. The rejected one's are three runs at full scale on eight cores, so they compare only roughly.

## Folding change lists

It was a third of the restore's profile. CPU-s for 50 rounds of `BenchmarkOverlay`, three runs in turn:

| Build | CPU-s |
|---|---|
| Before | 3.29, 3.58, 2.97 |
| The cursor keeps its lists sorted | 2.59, 3.28, 2.62 |
| And one buffer for all lists, which gains little on so small a heap | 2.60, 3.02, 2.54 |
| **And MinLZ for Snappy** | 2.50, 2.46, 1.97 |
| That, with blocks of 32 KiB | 2.69, 2.54, 2.62 |
| No compression, which takes more disk | 2.31, 2.19, 2.14 |

**The goal is still missed.** The next step would be for the leader to fold and send its tables, as it does fingerprints. It was not built.

The reads' p99 had ranged from 0.3 to 3.2 times a plain restore's, because the two were measured minutes apart. Taking turns, request by request, they differ by 1%.
The restores now take turns too, so the ratio of CPU is not strictly comparable with the earlier 1.7.

## A plain restore

Blocks are now decoded where they were read, a saving too small to measure here. SHA-256 is 14% of the profile, and would be 10% if only leaders computed it.
Writing is 19%, receiving 9% and the read-back 36%. We found nothing else to remove, and the gain over the third release stays near a tenth.

## A second look at the misses

**The check of a file's bounds decoded the whole file** if it had a filter, as those of the first release and of the lab do. Pebble's `ValidateBlockChecksums` decompresses every block. Now only the filter is read:
the restore has decoded the other blocks, and the XXH3 covers them. Three runs of each build in turn, in CPU-s/GB:

| | Small files: point | Plain backup | 32 MB files: point | Plain backup |
|---|---|---|---|---|
| Before | 11.3, 11.5, 12.0 | 8.0, 8.3, 9.4 | 7.3, 7.0, 7.6 | 3.6, 3.7, 4.0 |
| After | 9.8, 10.1, 10.4 | 6.8, 7.2, 7.9 | 5.7, 6.0, 6.2 | 2.3, 2.4, 2.4 |

All three goals are still missed. These figures are from one profile of each.

| Miss | Goal allows | Roofline | Cause |
|---|---|---|---|
| A full point | 3 CPU-s/GB | 4.2 | The hash lists: decoding and hashing the pairs alone took 2.7. With small files the rest is flat, over the SDK's requests, the collector and the scheduler |
| Encryption, at 1.09 | 0.13 CPU-s/GB more on each replica | 0.25, or 1.10 | AES-256-CTR took 0.31, of which 0.25 was in the standard library's assembly. Nothing else showed |
| 100 points, at 1.67 | 1.2 CPU-s more for 444 MB on three replicas | 1.8 while each replica folds, or 1.45 | Folding 1.8: writing tables 0.6, decoding lists 0.5, reading the tables back 0.3, merging and sums 0.4. Then the read-back's walk of them 0.25, and the collector 0.2 |

Folding once for three replicas would save at most 1.2 of the extra 2.5 CPU-s, and so barely reach the goal. Followers would then wait for their leader's tables, which no digest covers. It was not built.

## Open

An incremental point costs 18 to 19 CPU-s for each GB of the base when every file has a change, since it reads each twice through Pebble's iterator. That is now twice a full point.
