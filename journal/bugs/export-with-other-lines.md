# An export passed with other lines in place of lost ones

- **Found by** an independent test of [the count](export-without-its-middle.md).
- **How it showed.** A repeated piece, or one of another export, made up for a lost piece, and `load` exited with 0.
- **Cause.** The last line only counted the lines.
- **Fix.** It also has the sum of their CRC-32Cs, so that exports may still be joined and sorted.
- **Rejected.** A sum of only the tables and keys would allow a corrected value. But that is byte for byte a piece of yesterday's export of the same table, which is the likeliest piece to stray.
- **Cost.** An export that is edited on purpose needs `jq -c .`, as the error says. Writers and readers compute a CRC of each line.
- **Tests.** `TestAnExportWhoseLostLinesAreMadeUpForIsRefused`, `TestAnEditorMaySaveAnExport`.
