# The simplest documented file was merged and split for ever

**Found by** an independent test of restores from other programs' backups. Shards of files written exactly as docs/backup-format.md
describes measured as 0 logical bytes after a restart or a put. They were merged, the result was split, and no later job ended.
A race build also panicked in Pebble with `bad scale()`.

**Cause.** Sizes came from three optional properties that such a file lacks. Pebble needs one of them too: when it cuts the file it divides by
`rocksdb.data.size`, and records a size near 2^63 for the part.

**Fix.** No measure of ours can mend Pebble's own figure, so such files are no longer attached. A shard with a file that is not plain (in a row
format, or with more records than pairs) is checked in full as before, then rewritten, and each replica reads its own result back.
The exception is a copy that [would not fit](conversion-filled-disks.md).

Files that an earlier release attached stay readable. They are measured without their properties, are copied to other nodes as pairs, and
the janitor rewrites one as soon as Pebble has given a part of it an impossible size. `Lease.Size` also counts the pairs whenever
the logical estimate is small, as its comment always said, so no wrong property can make a shard look small.

**Not chosen.** Rewriting only the row files whose properties are wrong. It needs a rule for each property that Pebble may use, now or later.

**Tests.** `TestAFileThatRecordsNoSizesCanBeCut` in `load`; `TestAFileThatRecordsNoSizesIsMeasured` and
`TestAPartOfAFileThatRecordsNoSizesIsRewritten` in `engine`; `TestTheSimplestFilesOutlastCrashesSplitsAndMoves` in `test/e2e`.

**Cost.** Only for backups in row formats: every replica compresses them with Zstandard and reads them back, and holds a shard twice while it does.
The catalog shows the files' size until the shard is next measured.
