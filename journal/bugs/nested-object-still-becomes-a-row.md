# An object inside a broken record still became a row

- **Found by** an independent test.
- **How it showed.** With `--bad-rows`, an object on its own line inside a string was imported, and the lines around it were set aside.
- **Cause.** [The first fix](nested-object-becomes-a-row.md) looked only at the first byte of the next broken text.
- **Fix.** Broken text that closes more brackets than it opens stops the import, if earlier broken text left one open.
- **Cost.** Two unrelated lines that fit together so stop it too. Broken text has no sure strings, so brackets in them count, and can hide the sign.
- **Tests.** `TestABrokenRecordThatClosesAnEarlierOneStopsTheImport`.
