# `import` dropped a CR at the start of a row

- **Found by** an independent test of clients and guards, with SQLite's TSV of a key that begins with a CR, and no `--quoting`.
- **Cause.** The CR ended a blank row, and blank rows were skipped before stray CRs were noted.
- **Fix.** A row that follows a bare CR is in doubt like one that ends in a CR, so the file is refused with the advice to pass `--quoting`. A blank line in CRLF, or a CR at the file's end, is still skipped.
- **Test.** `TestARowThatReadsInTwoWaysNeedsItsForm`.
- **Cost.** None.
