# Reading back on one replica or all, and attaching or rewriting tiny files

Both were run on `request-bound` at `--scale 0.2`: 40,000 files of 5 kB on 6 nodes. The method and the machine are those of
download-pacing.md. ingest.md has the engine's own figures.

| Policy | Runs | Time / floor | CPU-s/GB | Node peak, MB |
|---|---|---|---|---|
| Default: attach, and read back on the leader | 3 | 1.04 to 1.05 | 74 to 78 | 183 to 187 |
| `verify-all` | 1 | 1.04 | 84 | 235 |
| `rewrite` | 1 | 1.03 | 79 | 123 |

## One replica reads back

Every replica checks each file's SHA-256, and the seal requires the same digest of files, tables and bounds from all three.
Reading back proves what those files show through the engine, which follows from that digest, so once is enough. What it
would add on a follower is a check of that node's own writes, and Pebble's block checksums catch those on any later read.

Reading back everywhere cost 10% more CPU and 50 MB here. With 32 MB files the leader's read-back is already 29% of a node's
profile, so all three would add about 60%; that is arithmetic, not a run. A follower does read back once its engine has
reported corruption, or an attach has failed.

## Tiny files are attached

We expected rewriting to cost much more CPU. At 5 kB it costs the same, because opening a file outweighs its bytes. On
`after/tiny-files`, one run each:

| | Attach | Rewrite |
|---|---|---|
| CPU-s/GB | 69 | 69 |
| Node peak, MB | 185 | 122 |
| Peak disk / restored bytes | 1.04 | 0.81 |
| Client p99 afterwards, ms | 38 | 22 |

The latencies prove nothing: the machine was so busy that both were slower after compaction. Restart time was not compared.

So for files this small, rewriting is the better choice on these figures. Attaching stays the default because it meets the
goals, is one path for every file size, and is the path that the fault tests have run on. Rewriting is 2 to 7 times dearer
for large files and tiny shards, so making it the default needs a measured threshold, probably near 16 kB a file, and the
fault tests again.

## When a file is called damaged

A wrong verdict hides a good table, and a missing one retries for ever. A file is damaged once the store gives the same wrong
answer six times in a row over at least a second. Flipped bits differ each time, and a peer's bytes never count. A missing
file counts only while the backup's root is still there, so an unmounted disk is trouble and not a million damaged files.
The first version counted wrong answers without resetting on good ones, and stray refusals among a large file's ranges could
have added up; reading the code found that.

When a read-back fails, the loader hashes the pack again and reads each file directly. Only bytes with the right hash can be
blamed on the backup, and all of a shard's damaged tables are found in that one pass.
