# `import` cut a cell at an LF among CRLF line ends

- **Found by** an independent test.
- **How it showed.** With `--quoting backslash` and CRLF line ends, a last cell lost its final line break. The file came from a model of MySQL, which escapes only the first character of its line end.
- **Cause.** The cell's LF ended the row, and the real line end was skipped as a blank line.
- **Fix.** Under a header that ends in CRLF, a row that ends in LF alone is refused if a later one does not.
- **Cost.** Such a file with mixed line ends must be written again. One in which only the header has CRLF still reads.
- **Tests.** `TestABareLFAmongCRLFIsRefusedWithBackslashes`.
