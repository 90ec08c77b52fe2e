# A data file with a huge block gets a node killed for memory

- **Found by** an independent test, with a writer whose block size was 900 MiB. Longshore's own is 32 KiB.
- **How it showed.** A backup of 388 kB, whose one block unpacks to 600 MB, got the node of 512 MiB that read it back killed. `inspect --check` called it valid.
- **Cause.** Pebble unpacks a block whole, and the format has no limit on one.
- **Not fixed.** A limit needs the unpacked length of every block before Pebble reads any, the index and properties included, in each of the places that open a file. It would also refuse backups that earlier releases took. Rewriting such a file needs a streaming reader of blocks, which Pebble lacks.
- **Test.** `TestAFileWithAHugeBlockIsNotCalledValid`, which is marked.
