# Export reads far past its budget when values of up to 1 MiB are control characters (open)

- **Found by** an independent test of [the earlier fix](bug-export-of-control-characters.md).
- **How it shows.** After 200 tiny tables come 150 that each hold just under 1 MiB of zero bytes. With a slow reader, `export` takes about 950 MiB. Its output is exact.
- **Cause.** Only a value of over 1 MiB waits as it is. Any other page becomes lines on arrival, six times its size, in a buffer that grows by copying. The tiny tables have let 64 pages be asked for at once.
- **Test.** `TestAWindowOfPagesOfControlCharactersFitsTheReadAhead` in `export` is expected to fail.
