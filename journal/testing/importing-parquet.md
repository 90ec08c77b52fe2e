# Importing Parquet, in parts

`import` refused Parquet, folders and buckets, and ran on one machine at about 150 MB/s. So 36 TB would have taken three days or more.

All figures are from a 32-vCPU Xeon at a load average of 25 to 180, where CPU time per byte drifts by a fifth. Compare only within a row.

## The library

The test files are written by Arrow 25 and DuckDB 1.5: 40 columns of every type, in each codec, encoding and page version. The times are for decoding 525 MB, with 78 million values.

| | Adds to a binary that has gRPC | CPU-s | Could not read |
|---|---|---|---|
| arrow-go 18.9, `parquet/file` | 35.7 MB | 3.9 to 4.1 | `DELTA_BYTE_ARRAY` of fixed width; DuckDB's 32-bit deltas; Hadoop's LZ4 |
| parquet-go 0.32, its page reader | 7.6 MB | 1.1 to 1.2 | Empty version 2 pages, with a panic; DuckDB's 32-bit deltas; Hadoop's LZ4 |
| **parquet-go's decoders, under our own loop over pages** | 2.4 MB, to Longshore's | Not timed alone; 1.9 in an import's profile | None of them |

xitongsys/parquet-go was not tried. Neither library's rows were used: both go through Go values, and the JSON has to be exact.

- The first version used parquet-go's page reader. Reading its source also showed that it takes a column's codec from the first row group alone.
- With `PARQUET_VERSION v2`, DuckDB gives 32-bit columns differences of 33 bits. Arrow's C++ reader refuses those files too. Decoding all deltas in 64 bits and keeping the low half is right for both kinds.
- Our loop costs 270 lines, and drops the library's root package, with its reflection, protobuf and geometry.

## Keys

Clients must build keys in any language, and parts join only if keys sort as the user's engine sorts rows.

| Option | Verdict |
|---|---|
| Binary tuples, as in FoundationDB | Compact, but every client needs a library, and no key can be typed |
| Columns joined by `/` or `#` | `a-b/1` sorts before `a/1`, so parts overlap. Escaping all that is below the separator would take in the space |
| **Joined by a tab; numbers padded** | Only bytes 0 to 10 need an escape. Padding costs up to 19 bytes a number before prefix compression |

Integers and decimals share one form, which depends on neither width nor scale, since warehouses write integers as `DECIMAL(38,0)`. Floats have their bits, so -0 and 0 stay two keys.
Keys from CSV and JSON stay as they were, and so a second `--key` can only add a column.

## Sorted input

Nothing says in advance that input is sorted, and a stream cannot be read twice. So chunks go straight into data files until one is out of order, and the rest is spilled.
The merge keeps each early file that no later key falls into, and reads the others back. The first 32 MiB are held, so that shuffled input stores nothing twice.

- The worst case is two sorted halves that interleave: the first is compressed twice. A store that forbids deleting then keeps unused files.
- A duplicate of a key that was read back is reported as "on line N or later", since files keep no lines.
- Letting each input file write its own data files needs no order between them. It was not built: files that are partitioned by hash and sorted inside are common, and all their data would be written twice.

## Parts

A part's receipt is never replaced or deleted. Two other designs failed on paper:

- If the join deleted receipts, a part whose answer was lost could find another run's receipt, and delete files that the root names.
- If a repeated part trusted its input's names and sizes, a corrected file of the same size would be called done. It does its work again, and compares totals.

Parts take whole files where there are enough, because Spark's ranges need not be sorted inside. Otherwise they divide row groups, because DuckDB keeps its order only in a single file.

Eight parts were first only 2.8 times as fast as one: the emulated store had one cap for all connections. With a cap on each, and 2 GB, they were 4.4 to 6.2 times as fast.
There the join's 0.6 s and one row group more in some parts count. With 8 GB, one part took 130 to 152 s, and eight were 7.1, 6.9 and 5.0 times as fast.
[The manual](every-row.md#import) has later runs, on other rows, in which one part took 86 s. Eight parts add only 4 to 10% of CPU, and the rest of their time was not split between fixed costs and waits for a busy machine's cores.

On a quiet machine (`internal/lab/import.sh`), 7.7 GB gave 5.95, 5.78 and 5.45 times, so the busy cores had not been the cause. A trace of the requests showed the fixed costs: 0.35 s before a part's first row, 0.25 s for its receipt and 0.7 s for the join, nearly all round trips of 30 ms whose order the rules for safe writing fix.
Eight parts also took 15 to 28% more CPU than one. We left those alone, and doubled the input to see whether the gap was fixed: 15.4 GB gave 6.69, 6.48 and 6.68.

## CPU

The input is 8.3 million pairs, 1.38 GB, in JSON Lines: Debian's `Packages` 16 times, and one machine's paths 18 times, in the order of their folders.
The floor is about 11 CPU-s/GB for sorted input: Zstandard 4.8, the rest of a data file 2.7, parsing 2.2, and reading and hashing 1.5. Other input adds 2.5 to sort, and 5.5 to spill and merge.

| Change | CPU-s/GB, or its share of the profile |
|---|---|
| The fifth release | 28.5 |
| Records without pointers, and reused buffers | 27.2 |
| Sorted input is not spilled | 27.2 to 17.7, for such input |
| A scanner for the usual line, before the JSON decoder | 27.2 to 20.7 |
| Sorting by abbreviated keys | The sort took 3.1 to 3.9 s, from 4.3 s of about 30 |
| Reusing the buffers of input text | 0.4 s less system time |
| Merging out of each run's buffer | About 1%, within the noise |
| JSON records are split by a scanner, and not decoded three times | 35.4 to 30.5, for such input |
| Memory for more row groups at once | Parquet on four cores: 14.5 to 7.4 s, for the same CPU |

These gained nothing, and were dropped: chunks of 2 or 4 MiB; blocks of 15 or 256 KiB in runs; gathering records before compressing a run; one buffer for a data file's last key and its hash; and a pool of page buffers.
The wrong guess behind the first three was that the sort and the spill wait for memory. Compressing the runs is the largest cost that could still go, at the price of more temporary space.
