# The backup format

docs/backup-format.md says what the format is. This entry says why.

All figures are from one 32-core AMD EPYC VM with Go 1.26, shared with other work (load average 4 to 67), so wall times
are noisy and small differences mean little.

## The problem

No data can move until the manifest has been read, so its time is added to every restore. It has to describe 1.1 million
files, with room for 10 million, behind a store that takes 30 ms to answer. It is also input: a wrong manifest must be
refused before the cluster changes, and another program should be able to write a right one.

## A root and two lists of pages

One object would be read over one connection, and wholly, to find one table. So a root names compressed pages, with
their digests. Table pages carry their range of names and a file count. Positions are derived by adding counts and are
never stored, so there is no offset that could disagree with anything. File entries do not name their table: names can
have 512 bytes, and a misplaced entry breaks two tables' totals anyway.

Pages start at 256 entries and grow to 4,096, so that a small backup has several to fetch at once and a huge one has a
small root. That rule was reasoned, not tuned.

| Backup | Manifest | Root | Pages |
|---|---|---|---|
| 64,000 tables, 1.1 million files | 88 MB | 94 kB | 458 |
| 1,000,000 tables, 10 million files | 805 MB | 568 kB | 2,867 |

A file entry is 294 bytes of JSON and 78 compressed, of which 40 are digest and checksum. A binary form could save at
most half of the download, and `jq` could not read it. The generator's keys compress better than most real ones will.
Finding one table of the million took 4 requests, 1.6 MB and 0.08 s.

## The JSON library

One core, decoding real file entries, three runs each:

| Library | ns per entry |
|---|---|
| encoding/json | 3,130 to 4,610 |
| **go-json-experiment/json** (encoding/json/v2), refusing unknown fields | 900 to 1,320 |
| bytedance/sonic | 660 to 680 |
| mailru/easyjson's lexer, with a switch over the fields | 520 to 550 |
| goccy/go-json | 410 to 450 |
| go-faster/jx, with a switch over the fields | 400 to 410 |
| segmentio/encoding | 390 to 400 |

The second slowest won. By default it refuses invalid UTF-8, lone surrogates, repeated fields and fields in the wrong
case. encoding/json replaces or accepts all four, and goccy and segmentio aim to be compatible with it. A table name that
changed silently would be a wrong answer. The fastest library would save under 1 CPU-s of about 4 for 1.1 million files,
spread over up to 16 cores, and the wait turned out to be the store's.

## Reading ahead

`longshore inspect`, which reads and checks the whole manifest, through `lab store --latency 30ms --latency-p99 200ms`:

| Reader | 1.1 million files | 10 million files |
|---|---|---|
| Local folder, 64 pages ahead | 0.4 s | not run |
| 64 pages ahead, fetched and parsed | 1.5 to 1.8 s, 300 MB (six runs) | 9.5 to 11.2 s, 750 MB (four runs) |
| **Up to 256 pages or 64 MiB fetched ahead, 16 parsed** | 1.0, 1.0 and 1.6 s, 370 MB | 5.5 and 6.0 s, 860 MB |

The first guess, that parsing would be the limit, was wrong. Pages are used in order, and about half of all windows of 64
hold a response slower than the p99. Compressed pages are the cheap ones to hold, so only their window was widened.
With the first reader on one core, 1.1 million files took 2.6 s.

Repeated file names are found by sorting 64-bit hashes, 80 MB for 10 million files, where a set of the names would hold
400 MB of text. Only if two hashes are equal does a second pass compare names, so a collision cannot refuse a sound backup.

The first reader called a page invalid at its first wrong digest, so one bit flipped in transit would have refused a sound
backup. Pages and files are now read up to four times. Nothing covers the root, so two copies are read at once and must agree.

## Data files

Files hold table-relative keys, so that nodes attach them unchanged. The choices left were Pebble's row (v4) or columnar
(v7) layout, and the block size. One core, the generator's pairs, best of seven, in MB/s of stored bytes. The scans and
gets go through a DB in memory, with its default 8 MB cache, that has 128 MB attached under a synthetic prefix.

| Layout, block | Stored MB | Write | Scan and checksum | Get, µs | Scan of 5 kB files |
|---|---|---|---|---|---|
| v4, 16 KiB | 128.3 | 359 | 574 | 10.4 | 793 |
| v4, 32 KiB | 126.7 | 234 | 559 | 17.7 | 845 |
| **v7, 16 KiB** | 129.1 | 207 | 604 | 10.6 | 902 |
| v7, 32 KiB | 130.2 | 182 | 624 | 15.0 | 900 |

Rows write up to 1.7 times as fast, and columns scan 5 to 14% faster. A restore pays for the scan, so columns won. The
first version had 32 KiB blocks, which made gets slower for no clear gain. Blocks of 4 KiB made files 7% larger and scanned
10% slower outside a DB, and 64 KiB tripled the time of a seek. Readers take both layouts, and the specification shows a
row file that needs no Pebble; a test writes one from that description and attaches it.

The checksum adds XXH3-64 hashes, at 29 ns for a pair of 200 bytes. TiDB BR XORs CRC-64s of key and value, under which a
pair stored twice cancels out and bytes can move from key to value unseen. A sum of length-prefixed pairs has neither gap.

## Two writers, one URL

A conditional write of the root is not enough: with fixed file names, the loser would overwrite the winner's files. So
every object but the root is stored under a random id. A losing import deletes its own objects, but only once it has read
a root that is not its own, because a retried request can meet its own first try.

A killed import left its files, and the rerun stored a second set beside them. Whose files may a rerun delete?

| Option | Verdict |
|---|---|
| All under `data/`, before it begins | Those may be a running writer's, which would then store a root without files |
| All that its own root does not name, afterwards | No other writer can succeed by then. But it would take a user's own `data/`, or a backup whose root was set aside |
| Those older than some age | Rests on clocks, and a paused writer looks the same |
| An ID made from the input, so that the rerun overwrites | The input may differ, or be a pipe that two imports read |
| Those of attempts that are marked unfinished, afterwards | Chosen. The probe for conditional writes is the mark, so it costs a read and a listing of `pages/` |

The mark is deleted before the root is sent, not after. A kill between the two then leaves garbage, where the other order would leave a finished
backup marked. The winner deletes a mark first, and a writer that misses its mark sends no root, in case the winner's has been removed meanwhile.
Where deleting is forbidden the mark is emptied; at first it stayed, and another model showed that a later import could then delete a backup whose root was set aside. The price of waiting for success is that a rerun needs room for both sets.

`backup` needed nothing: its job outlives the command and every process, and sweeps its own folders. Neither writer uses multipart uploads.

Files first went a thousand consecutive numbers to a folder. Writing 110,000 small ones to ext4 then took 52 s and 507 s of
system time, with 128 writers in one folder. Dealing them round 100 folders took 11,000 files from 9.9 and 10.7 s to 2.7 and 2.6 s.

## Import

It is an external merge sort: runs of 8 MiB of input, sorted in parallel, and merged 256 at a time. The merge holds keys
only, as 256 values of 16 MiB would not fit. Sorting in a temporary Pebble DB would be less code, and was not measured.
2.0 GB of unsorted lines (8 million pairs, 4,997 tables) took 10.4 and 12.1 s on disk and 8.3 s in RAM, in 440 MB. The merge runs
on one core and is the likely limit. `--file-size` counts key and value bytes, so that files can be cut before they are
compressed, and then written in parallel.

An input with no records is refused, since the likeliest cause is a failed command earlier in the pipe. Of 49 ways of saving
or editing a sample, 12 read the same, 28 changed the text and gave other totals, as they should, and 9 were refused with
their cause, among them a JSON array, comments, a null value and lines that end in a bare CR.

Fuzzing found nothing in 124,000 manifests, 233,000 imports and 344,000 written records. One timed run of the import
target ended in the fuzzer's own "context deadline exceeded" at its time limit, with no failing input; a run bounded by count passed.

## The generator

The first values were half random text and half a repeat of it. They compressed 1.2 to 1.4 times, not 2, and sizes missed
by up to 10%, apparently because snappy takes ever longer strides through random bytes and steps over the repeats. Values are now
16 random characters between fixed labels. The pairs needed for a size come from sample files written at start-up, so
they follow changes to the file format.

| Asked for | Stored | Making every file, unstored |
|---|---|---|
| 2 GB, 2,000 tables, 12,000 files | 2.017 GB | 1.5 s |
| 1 GB, 64,000 tables, 200,000 files | 1.002 GB | 4.4 s |
| 6 GB, 64,000 tables, 1.1 million files | 5.985 GB | 25 s, 208 CPU-s |
| 12 GB, 3 tables, 375 files | 12.115 GB | 4.5 s, 85 CPU-s |

One core makes about 140 MB/s of large files, which bounds a server that makes them on demand. A manifest alone takes 2 s
for 36 TB and 26 s for 300 TB.
