# `import` took a cell's CR for a line end

- **Found by** an independent test of clients, with files from MySQL 9.6.
- **How it showed.** With `--quoting backslash`, a cell with CRLF had its file refused as ragged. A last cell that ended in CR lost that byte, with exit status 0.
- **Cause.** Every form ended lines at LF, CRLF or CR. MySQL escapes LF and not CR, and SQLite escapes nothing. The generated test files had no CR.
- **Fix.** In the two forms without quotes, a header that ends in a bare LF makes CR text. Where no form is stated or settled, such a row has the file refused, like any other that reads in two ways.
- **Rejected.** The header alone deciding: `INTO OUTFILE` writes none, so users add it with `echo`, and each row of a CRLF file would gain a byte. A file in which every row ends in CR is refused instead.
- **Cost.** A file with tabs, an LF header and some CRLF rows needs `--quoting csv`. Line numbers in errors still count a lone CR as a line.
- **Tests.** `TestMySQLsUnescapedCarriageReturnsAreText`, `TestARowThatReadsInTwoWaysNeedsItsForm`.
