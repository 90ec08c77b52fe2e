# An export of tables with long names read too far ahead

- **Found by** an independent test of clients.
- **How it showed.** With names of 500 bytes and tiny pairs, an export into a pipe that nobody read took over 400 MiB, where it should read about 128 MiB ahead.
- **Cause.** Every line repeats the name, so a page grew tenfold when it became lines, and a whole window of them could arrive at once. Only [escapes](export-of-smaller-control-values.md) kept a page as pairs.
- **Fix.** A page waits as pairs whenever its lines would be over twice its size, for whatever reason.
- **Cost.** Such pages are encoded one at a time as they are printed. That concerns tiny pairs in tables whose names pass about 50 bytes; it has not been timed.
- **Test.** `TestAWindowOfPagesOfALongNamedTableFitsTheReadAhead` in `export`.
