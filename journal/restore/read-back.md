# Reading back on one replica or on all

## The problem

A table's checksum has to come from data read back out of the engine. That decompresses and hashes every pair, and with
32 MB files the leader's pass is already 29% of a node's profile. Should the followers make it too?

## Measurements

`--policy verify-all` against the default, on a shared 32-core machine. Its load average was 70 to 340, so CPU is compared
and uncapped times are not. The first two rows had their data in `/dev/shm`, and the same seeds on both sides.

| Scenario | Runs | One: CPU-s/GB | All: CPU-s/GB | One: node MB | All: node MB |
|---|---|---|---|---|---|
| `uncapped/ram --scale 0.125` | 3 each | 3.7, 3.7, 5.1 | 6.6, 6.8, 8.1 | 191 to 200 | 211 to 217 |
| `even --scale 0.2` | 1 each | 26.2 | 28.8 | 132 | 143 |
| `request-bound --scale 0.2`, attaching | 3 and 1 | 74 to 78 | 84 | 183 to 187 | 235 |

Under caps, both sides took 1.03 to 1.05 times the floor. With large files, reading back everywhere adds 30% to 120% to
the CPU, seed by seed, and 84% between the medians. The profile had predicted 60%.

## The choice

One replica reads back attached files. Every replica checks each file's SHA-256, and the seal requires the same digest of
files, tables and bounds from all three. What those files show through the engine follows from that digest, so once is
enough. On a follower it would only add a check of that node's own writes, and Pebble's block checksums catch those on any
later read. `longshore verify` reads all three on demand.

A follower does read back in two cases:

- Its engine has reported corruption, or an attach has failed.
- It rewrote the shard (packs-or-rewrite.md). It then serves a file of its own making, which no SHA-256 covers.

## Past the block cache

Pebble's iterator allocates every block that it reads and puts it in the cache. On eight cores that doubled the cost of a read-back
(cpu-per-byte.md), and it filled the cache on every node (node-memory.md). No iterator option avoids it.

| Option | Verdict |
|---|---|
| Read the files that the loader downloaded | Would not notice a wrong prefix or bound, a file that was never attached, or a stray pair |
| Shrink the cache during a restore | Hurts clients, and helps only builds with cgo |
| Fork Pebble, or replace malloc | Too much to keep up |
| **Ask Pebble what makes up the span** | Chosen |

`ScanInternal` lists the external files in a span's bottom level, with the place, prefix and bounds in Pebble's own records, and visits every
other record there, in any level or in memory. If there is none, the span is those files. Each is then opened with Pebble's table
iterator, with that prefix and those bounds, hiding obsolete keys as the database does, but with buffers that are used again. Block checksums
are checked as before. Nothing comes from the loader's idea of the shard.

What is skipped is the merging of levels, which has nothing to do for one ascending run of plain pairs. So any other record in the span, any
record in a file that is not such a pair, and any error hands the section to the ordinary iterator, whose answer stands. That also keeps the
reporting of damage in one place. The engine's model test compares the two on every lease, and other tests do so with stray pairs, deletions, holes,
keys beyond a file's bounds, old versions and obsolete keys. `longshore verify` and backups still use only the ordinary iterator.

Each `ScanInternal` walks all the files of the bottom level. That was judged trivial, and was not: 2,800 shards of 5 KB went from 0.8 to
2.0 CPU-s attached, and from 2.4 to 12.7 rewritten. Shards under 1 MiB therefore do not ask, which brought back 0.8 and 2.2. With 22,000
tiny files in 88 shards the two ways cost the same, within the noise.

## When a file is called damaged

A wrong verdict hides a good table, and a missing one retries for ever. A file is damaged once the store gives the same wrong
answer six times in a row over at least a second. Flipped bits differ each time, and a peer's bytes never count. A missing
file counts only while the backup's root is still there, so an unmounted disk is trouble and not a million damaged files.
The first version counted wrong answers without resetting on good ones, and stray refusals among a large file's ranges could
have added up; reading the code found that.

A file that was cut short and read in ranges gave two wrong answers in turn: its size before the cut, and a refusal past it. So it was
never called damaged, and its job stayed paused. [The independent check](../testing/independent-check.md) found that with a 2.4 MB file; our tests had cut only
files of one range. A refused range now asks for the size, so that all ranges give the same answer.

When a read-back fails, the loader hashes the pack again and reads each file directly. Only bytes with the right hash can be
blamed on the backup, and all of a shard's damaged tables are found in that one pass.
