# `import` set several rows aside as one

- **Found by** an independent test.
- **How it showed.** With `--bad-rows` and `--quoting none` or `backslash`, rows that ended in a bare CR below a header that ended in LF counted as one bad row, however many they were. They passed `--max-bad-rows`, and the rows stored and set aside did not add up to the input's.
- **Cause.** In those forms a CR is text, so the rows are one line. The guard against a bad row that may be several counted only the lines after that.
- **Fix.** A bad row with a CR inside stops the import, like one that spans lines.
- **Cost.** That also holds for a single bad row whose text has a CR. Good rows keep theirs.
- **Test.** `TestRowsThatEndInABareCRAreNotSetAsideAsOne`.
