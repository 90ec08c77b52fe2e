# Export read far past its budget when values of up to 1 MiB were control characters

- **Found by** an independent test of [the earlier fix](export-of-control-characters.md).
- **How it showed.** After 200 tiny tables came 150 that each held just under 1 MiB of zero bytes. With a slow reader, `export` took about 1,000 MiB. Its output was exact.
- **Cause.** Only a value of over 1 MiB waited as it was. Any other page became lines on arrival, six times its size, in a buffer that grew by copying. The tiny tables had let 64 pages be asked for at once.
- **Fix.** Every page's escapes are counted, in keys too. If they would more than double it, it waits as pairs and becomes lines only when it is printed.
  The same case takes 232 to 252 MiB, no more than with plain text.
- **Rejected.** Letting every page wait as pairs would encode the whole export on one core.
- **Cost.** One more pass over each key and value that is text, which was not timed. Pages that are mostly escapes are encoded one at a time.
- **Tests.** `TestAWindowOfPagesOfControlCharactersFitsTheReadAhead` and `TestEscapesAreCountedAsTheyArePrinted` in `export`.
