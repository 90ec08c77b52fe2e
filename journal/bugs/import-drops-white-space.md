# `import` dropped rows whose key was white space

- **Found by** an independent test.
- **How it showed.** Of DuckDB's table of tokens, the rows with a space, U+00A0 or U+3000 and an empty second cell were missing, with exit status 0.
- **Cause.** A row was blank if its joined cells were Unicode's white space.
- **Fix.** A row is blank if its cells have no bytes. A line of ASCII spaces is too, in a file of several columns, where it cannot be a row.
- **Cost.** A row of several cells of spaces is now a pair, or a bad row.
- **Tests.** `TestTextIsKeptAsWritten`, `TestEveryDialectIsReadExactlyOrRefused`.
