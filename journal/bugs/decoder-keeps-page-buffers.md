# Reading a manifest left up to 4 MiB in use for each core

- **Found by** CI, where `TestABackupsFilesTakeLittleOfTheLeadersMemory` measured 19 MB against a limit of 10.
- **How it showed.** Repeated runs of that test on 32 cores measured from -6 to 15 MB, in steps of 4 MiB.
- **Cause.** Pages were decompressed into pooled buffers by one shared decoder, each of whose slots kept the last buffer that it had filled. The pool could not free those.
- **Wrong guess.** The test blamed compressors that are made on first use, and ran once to make them.
- **Fix** (`backup/page.go`). Each buffer is pooled with a decoder of its own. The unchanged test now measures 2.2 to 2.3 MB (six runs).
- **Cost.** A decoder is made again after the pool has been emptied.
