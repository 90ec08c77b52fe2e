# Export read far past its budget when values were control characters

- **Found by** an independent test of jobs and tools.
- **How it showed.** With values of 16 MiB of zero bytes and a slow reader, `export` took 720 MiB. Its output was exact.
- **Cause.** A large pair [was reserved](export-reads-far-ahead-after-tiny-tables.md) at 4/3 of its size, and turned into a line on arrival. Each such byte is printed as `\u0000`.
- **Fix.** A pair of over 1 MiB waits as it is, and becomes a line only when it is printed.
- **What failed.** That alone left 633 MiB, since the one line grew by copying. Its escapes are now counted first, which leaves 433 MiB.
- **Rejected.** Printing such values in base64 would change the output that programs read.
- **Cost.** Large values are encoded one at a time. Pages of smaller values needed [a later fix](export-of-smaller-control-values.md).
- **Test.** `TestALargeValueOfControlCharactersWaitsAtItsOwnSize` in `export`.
