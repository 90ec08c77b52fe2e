# A ranged read gave up although each attempt brought new bytes

- **Found by** an independent test. The sixth release has it too.
- **How it showed.** Behind a gateway that cut each connection after 256 KiB, an import of Parquet failed after ten attempts. CSV passed.
- **Cause.** `GetRange` resumed where it had stopped, but never forgot its failures, as the read of a whole object does.
- **Fix.** An attempt that brings bytes which are kept clears the count.
- **Cost.** A store that gives a few bytes for each request is no longer given up by such a read.
- **Test.** `TestARangedReadGivesUpOnlyWithoutProgress` in `objstore`.
