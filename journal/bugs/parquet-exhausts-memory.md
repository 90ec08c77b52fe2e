# One wrong bit in a Parquet file exhausted memory

- **Found by** an independent test.
- **How it showed.** The import of a 3 kB file with page checksums took 3.6 GB, and died without naming the file. Of 3,317 random small corruptions, 9 ended so, and one asked for 206 GB.
- **Cause.** The library's decoders allocate what their input states: the length of a list or a run, a count of differences, a decompressed size. The reader compared counts afterwards, and relied on `recover`, which cannot catch a failed allocation.
- **Fix.** Each is checked first. A pass over the footer that keeps nothing shows that every list has its items. Runs and differences must fit the page's count, that must fit the footer's, and a page's size must fit its stored bytes. Indexes, levels and the schema's shape have checks too, so that damage no longer shows as a recovered panic.
- **A wrong first fix.** With only those bounds, the very file that had crashed gave wrong values, with exit status 0: its column had become required, so levels were read as values. A page may now have no runs to spare, and each chunk's name, type and histograms must agree with the schema.
- **Cost.** A footer may have 256 MiB, and a page 1 GiB and 2^27 values. The footer is parsed twice, and so are the lengths of strings that are stored as differences. A crafted file whose counts all agree can still take memory up to those limits.
- **Tests.** `TestParquetThatOtherProgramsWrote/mutations` damages files in each codec and encoding 18,000 times, and fails on a panic or on 48 MB. `TestAParquetFooterCannotAskForMuch`.
